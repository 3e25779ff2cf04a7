# The primary's old nodes say "delivered" while they alone have a file
Status: fixed

**Found by** an independent test of the primary and the members.

**How it showed.** After `recover` at the primary, its old nodes returned while the new one was catching up. They said that all was delivered, were erased, and a committed file was missing for good.

**Cause.** The receiver asked only for versions that the log does not call stored. That word came from the very nodes that were leaving.

**Fix.** Delivery, retirement and the wait after a handover share one rule, in `wan/src/fetch/inherit.rs`: the site that stays takes every version that the leaver holds and of which it has no sound copy. A failing disk at either end is an error, where it had counted as "has none". A receiver that is retired or in the middle of rejoining refuses.

**Test.** `tests/defects/members/superseded-primary-says-delivered-without-the-bytes.sh`.

**Cost.** Each delivery goes through all of the receiver's metadata, and may send files that were on their way from elsewhere. Its messages have changed. It goes by the damage that the receiver knows of: reading a whole store for each delivery could take days.
