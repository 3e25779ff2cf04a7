# A node that may not trace its users' programs still overwrites and tears their appends
Status: open

**How it showed.** An independent review pointed out that the fixes for [appends-overwritten](appends-overwritten.md) and [appends-torn](appends-torn.md) need `CAP_SYS_PTRACE`,
which `serve --user`, and so the Debian package, gives up. Writes through `io_uring` are hidden from any node.
**Cause.** A request says neither that it has `RWF_APPEND` or `RWF_NOAPPEND`, nor that more of its call will follow. Only `/proc` does.
**Fix.** For `serve --user` it is [fixed](service-spoils-appends.md). That leaves `io_uring`, and a node that lacks the capability from its start. Plain `O_APPEND`, in writes of less than 1 MiB and at most 128 parts, needs none of it.
**Test.** `tests/defects/saves/unprivileged-node-spoils-appends.sh`, which is expected to fail.
**Cost.** None.
