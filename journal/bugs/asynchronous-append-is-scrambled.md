# A long append through `io_uring` landed in the wrong order
Status: fixed

**How it showed.** Found by a tester of the fixes. One program on a lone node appended blocks of 4 MiB. Most had their megabytes mixed up, and every call had succeeded.
**Cause.** The kernel sent all parts of an asynchronous call at once, and each was appended when its task happened to run.
**Fix.** The mount no longer asks for `FUSE_ASYNC_DIO`, so the parts come one after another (`init` in `fs/src/fuse/adapter.rs`).
**Test.** `tests/defects/saves/asynchronous-append-is-scrambled.sh` showed it before, and holds now.
**Cost.** Asynchronous calls that bypass the kernel's cache now block their caller. Not measured.
**Review.** By a tester, of the fix as it then was: Held for io_uring appends of 1 to 10 MiB with odd lengths and O_DSYNC, on a lone node.
