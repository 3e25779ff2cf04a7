# A node that may not trace its users' programs puts their appends in conflict copies
Status: fixed

**How it showed.** It is what is left of [unprivileged-node-spoils-appends](unprivileged-node-spoils-appends.md): of three records that three nodes appended with `RWF_APPEND`, one is in the log, and two are in copies.
**Cause.** A request does not say that it has `RWF_APPEND` or `RWF_NOAPPEND`. Reading `/proc` was the fix, and that fails without `CAP_SYS_PTRACE`, and for `io_uring`.
**Fix.** Linux lets a user look at its own programs. So a node that is root, and is refused, reads the call again with its caller's user and group (`fs/src/callers/system_call.rs`).
**Test.** `tests/defects/saves/unprivileged-node-misplaces-appends.sh` failed before, and passes.
**Cost.** Three scripts on hidden calls now hide their programs themselves. Such a node leaves no core dump. Yama should forbid this look, and was not tried. The rest is [hidden-append-by-flag-is-misplaced](hidden-append-by-flag-is-misplaced.md).
