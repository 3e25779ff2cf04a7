# Patching and syncing a file that another program is overwriting in place sends the half to other sites
Status: tried and failed

**Found by** an independent test of the mount and Samba.
**How it showed.** A job overwrites a model of 2 MB from its start, as `dd conv=notrunc` does, and has written 1 MB. Another program changes the last byte, and syncs. The other site shows the half under the real name, and after a crash it has the name at both. In the control the other program only syncs.
**Cause,** by reading. crates/fs/src/open/progress.rs, `speaks_for`: a patcher speaks for whoever began at the top, however much of the file that has overwritten.
**Fix.** 767a67ac cured it, but [took back synced records](synced-record-is-taken-back.md). Mending that in 87d2d232 reopened it.
**Test.** `tests/defects/clients/patcher-publishes-half-a-rewrite.sh`, which is expected to fail.
