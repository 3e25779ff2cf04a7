# A resumed export had a changed file's entry without its bytes
Status: fixed

**How it showed.** A file on the first disk was saved again before the second was written. The vessel kept the old version.

**Cause.** Objects are walked once, while the log is followed to its end.

**Fix.** The cursor keeps the versions that the log names behind it, and those that were still incoming when it passed. They are written
last. It also keeps what earlier runs had to leave out, so the last run reports that.

**Test.** `tests/defects/fleet/bundle-resumed-lacks-changed-files.sh` failed before and passes now.

**Cost.** A file that changes during an export may be on the disks twice. An export that an older program began starts anew.
**Review.** Run with a save by rename, a new directory, an append to the file that spans the disks and a restart of the node, all between two disks. The trees were equal afterwards.
