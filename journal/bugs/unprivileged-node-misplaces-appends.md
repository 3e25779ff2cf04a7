# A node that may not trace its users' programs puts their appends in conflict copies, or cuts them in two
Status: tried and failed

**How it showed.** It is what is left of [unprivileged-node-spoils-appends](unprivileged-node-spoils-appends.md): of three records that three nodes appended with `RWF_APPEND`, one is in the log, and two are in copies.
**Cause.** A request says neither that it has `RWF_APPEND` or `RWF_NOAPPEND`, nor that more of its call will follow. Reading `/proc` was the fix, and that fails without `CAP_SYS_PTRACE`, and for `io_uring`.
**Fix.** None is possible from the request alone. An append by the flag and a `pwrite` at the file's end arrive alike, and once another node has added to the file one must move and the other must not.
Likewise the first 256 parts of a longer call look like a whole call, of as little as 256 bytes. The node could keep the other nodes out after every such append, in case more follows, but nothing would tell it when to stop:
each would hold up their saves for a timeout. That was not built. Plain `O_APPEND`, in writes of less than 1 MiB and at most 128 parts, is not affected.
**Test.** `tests/defects/saves/unprivileged-node-misplaces-appends.sh`, which is expected to fail.
**Cost.** None.
