# Two sites set one attribute or stream, and one value was dropped
Status: fixed

**Found by** a reading of the manual (K145).
**How it showed.** After `setfattr` of one name at two sites, only the later value was anywhere.
**Cause.** A change of an attribute did not say which value its author had seen.
**Fix.** From level 4 on, a change of a `user.` attribute carries a hash of that value (`crates/model/src/xattr_change.rs`). Any other value that it meets stays as `NAME (conflict 1)`,
or under its name if the change is a removal. Only a branch's newest version gets copies, since late changes are folded.
A stream is written in steps, and two sites' steps can alternate, so a change also ends the copy of the value that its author replaced.
Samba's own flags get no copies, since nearly every save sets them.
**What is left.** Unbounded copies would make a file's attributes impossible to list or copy, so beyond 16, or 128 KiB, the later value holds alone. So it does where a site repeats a
change after taking another's state, since it no longer knows what it had seen. [Things that show as one](merged-folders-hide-one-value.md) are another mechanism.
**Cost.** A new kind of change in the log, 10 bytes longer. Copies stay until somebody removes them, take from the file's 128 KiB, and are not in `hawser conflicts`.
**Test.** `tests/defects/admitted/two-sites-set-one-attribute.sh`, and the unit tests of that file.
