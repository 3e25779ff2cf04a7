# `rsync` from another machine replaces another site's version with no copy and no record
Status: fixed

**Found by** trying real programs on the fix for [a backup outside the tree](backup-outside-tree-passes-for-reading.md).
**How it showed.** After a transfer of differences, which is the default over a network, the replaced version was only in the history. The manual promises a record.
**Cause.** The receiving process reads the old file for the blocks that both have, and that was proof of having seen it.
**Fix.** No reading by a process named `rsync` is proof. Its calls are those of `sed -i`, which must leave nothing.
**Test.** `tests/defects/saves/rsyncs-delta-passes-for-reading.sh` failed before.
**Cost.** `rsync --remove-source-files` leaves records too. Other programs that compare before they replace still pass for editors.
