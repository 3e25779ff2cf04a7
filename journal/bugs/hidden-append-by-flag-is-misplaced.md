# A node that cannot look at a program puts its appends by `RWF_APPEND` in conflict copies
Status: tried and failed

**How it showed.** It is what is left of [unprivileged-node-misplaces-appends](unprivileged-node-misplaces-appends.md): of three records that three nodes appended with `RWF_APPEND`, one is in the log, and two are in copies.
**Cause.** A request does not say that it has `RWF_APPEND` or `RWF_NOAPPEND`. Reading `/proc` was the fix, and that fails for `io_uring`. Without `CAP_SYS_PTRACE` it also fails for a program that is not dumpable, and for other users' if the node is not root.
**Fix.** None is possible from the request alone. An append by the flag and a `pwrite` at the file's end arrive alike, and once another node has added to the file one must move and the other must not.
Plain `O_APPEND` is not affected, now that [long appends stay whole](unprivileged-node-cuts-appends.md).
**Experiments**, on Linux 7.3. Read with `strace`, the two requests were the same in every byte but their serial numbers, so no fix is possible for `RWF_APPEND`.
Refusing to start without that capability was rejected at first. [It is now done](../kernel.md#refusing-a-machine), and the script plays what remains, which is `io_uring`.
**Test.** `tests/defects/saves/hidden-append-by-flag-is-misplaced.sh`, which is expected to fail.
**Cost.** None.
