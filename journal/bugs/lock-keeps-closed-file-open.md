# A locked file that another site has saved keeps its old rights until the lock ends
Status: open

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A program at Bergen has a shared lock on a file. The vessel saves it, and later closes it with `chmod 600`. Anybody at Bergen can still open and read it for as long as the lock lasts.
**Cause.** In crates/tree/src/shown/frozen.rs: `freeze` lets attributes through only if the file is not frozen yet. Frozen faces keep theirs. By reading.
**Fix.** None has been tried.
**Test.** `tests/defects/fleet/lock-keeps-closed-file-open.sh`, which is expected to fail.
