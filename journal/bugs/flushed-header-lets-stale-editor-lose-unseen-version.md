# A flushed header let a stale editor replace another site's version unseen
Status: fixed

**Found by** a tester, on the mount and through Samba.
**How it showed.** The editor wrote the format's header, flushed, and wrote the rest. The vessel's version had no copy and no record.
**Cause.** The first write used up the handle's basis. That save changed no byte, so the site kept nothing, and the node noted the version as seen.
**Fix.** A save that leaves another site's work unchanged, and does not write all of it, counts for nothing: the handle gets its basis back, and the process knows what it knew before. [The decision](../proof-of-reading.md) has the rest.
**Test.** `tests/defects/workstations/flushed-header-lets-stale-editor-lose-unseen-version.sh`; `random-editors-lose-no-unread-block.sh` beside it.
**Cost.** None measured.
