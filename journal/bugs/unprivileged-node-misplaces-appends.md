# A node that may not trace its users' programs puts their appends in conflict copies, or cuts them in two
Status: tried and failed

**How it showed.** It is what is left of [unprivileged-node-spoils-appends](unprivileged-node-spoils-appends.md): of three records that three nodes appended with `RWF_APPEND`, one is in the log, and two are in copies.
**Cause.** A request says neither that it has `RWF_APPEND` or `RWF_NOAPPEND`, nor that more of its call will follow. Reading `/proc` was the fix, and that fails without `CAP_SYS_PTRACE`, and for `io_uring`.
**Fix.** None is possible from the request alone. An append by the flag and a `pwrite` at the file's end arrive alike, and once another node has added to the file one must move and the other must not.
Likewise the first 256 parts of a longer call look like a whole call, of as little as 256 bytes. The node could keep the other nodes out after every such append, in case more follows, until the call has ended.
That was not built: it needs a new kind of hold in the site log, taken for each append of 256 bytes or more that is saved. Plain `O_APPEND`, in writes of less than 1 MiB and at most 128 parts, is not affected.
**Experiments**, on Linux 7.3. Read with `strace`, the two requests were the same in every byte but their serial numbers, so no fix is possible for `RWF_APPEND`.
The end of a call can be learned, though: the kernel has the inode's lock throughout, and a `removexattr` that began 2 MiB into an append of 40 MiB returned within a millisecond of its end. So the cut has a fix left to try.
**Test.** `tests/defects/saves/unprivileged-node-misplaces-appends.sh`, which is expected to fail.
**Cost.** None.
