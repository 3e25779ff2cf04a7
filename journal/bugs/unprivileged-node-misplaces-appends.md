# A node that may not trace its users' programs puts their appends in conflict copies
Status: tried and failed

**How it showed.** It is what is left of [unprivileged-node-spoils-appends](unprivileged-node-spoils-appends.md): of three records that three nodes appended with `RWF_APPEND`, one is in the log, and two are in copies.
**Cause.** A request does not say that it has `RWF_APPEND` or `RWF_NOAPPEND`. Reading `/proc` was the fix, and that fails without `CAP_SYS_PTRACE`, and for `io_uring`.
**Fix.** None is possible from the request alone. An append by the flag and a `pwrite` at the file's end arrive alike, and once another node has added to the file one must move and the other must not.
Plain `O_APPEND` is not affected, now that [long appends stay whole](unprivileged-node-cuts-appends.md).
**Experiments**, on Linux 7.3. Read with `strace`, the two requests were the same in every byte but their serial numbers, so no fix is possible for `RWF_APPEND`.
**Test.** `tests/defects/saves/unprivileged-node-misplaces-appends.sh`, which is expected to fail.
**Cost.** None.
