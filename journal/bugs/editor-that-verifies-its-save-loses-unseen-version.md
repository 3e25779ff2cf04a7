# An editor that read its own save back replaced another site's version unseen
Status: fixed

**Found by** a tester, on the mount and through Samba.
**How it showed.** It checked the signature, wrote its drawing, and read that back before closing. The vessel's version had no copy and no record.
**Cause.** Reads of staged bytes were added to what the handle had read of the version.
**Fix.** Only the parts of a read that come from the saved version count. [The decision](../proof-of-reading.md) has the rest.
**Test.** `tests/defects/workstations/editor-that-verifies-its-save-loses-unseen-version.sh`; `random-editors-lose-no-unread-block.sh` beside it.
**Cost.** One more lock for each read of a version that is new to the process.
