# An append that a signal interrupted was in the file twice
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** A logger with a timer wrote one record with `O_DSYNC` while its node was cut off. It was told `EINTR`, and Python wrote again.

**Cause.** The bytes were staged already, and the interrupted request ran to its end.

**Fix.** An append waits on unless its process is being killed (`fs/src/fuse/calls.rs`). Its bytes cannot be taken back, since the site may have them.

**Test.** The script of this name.

**Cost.** A handler for a signal does not run while its program's append waits for a majority.
