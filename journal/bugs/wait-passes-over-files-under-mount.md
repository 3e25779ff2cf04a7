# `wait` succeeds while the mount hides saved files
Status: fixed

**Found by** an independent test of the admitted bugs. A file was saved under the mount point of a stopped node, and `wait` exited 0 once the node hid it.

**Cause.** Only the alarm looked for such files.

**Fix.** `wait` fails while `files-under-mount` is raised.

**Test.** `tests/defects/suspected/wait-passes-over-files-under-mount.sh`.

**Cost.** None.
