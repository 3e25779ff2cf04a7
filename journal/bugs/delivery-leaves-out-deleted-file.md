# A set-aside disk says "delivered" without a deleted file
Status: fixed

**Found by** an independent test of the primary and the members.

**How it showed.** Word of a save and of its delete had left a vessel, but not the bytes. After a reset the old disk said that all was delivered, and the file could not be restored.

**Cause.** For entries that it had already, the receiver asked only for what would be shown.

**Fix.** [The shared rule](superseded-primary-says-delivered-without-the-bytes.md) covers history.

**Test.** `tests/defects/members/delivery-leaves-out-deleted-file.sh`.

**Cost.** The receiver needs room for that history. Without it, the old nodes go on saying that they must not be erased.
