# A node that may not trace its users' programs overwrote their appends
Status: fixed

**How it showed.** An independent review pointed out that the fixes for [appends-overwritten](appends-overwritten.md) and [appends-torn](appends-torn.md) need `CAP_SYS_PTRACE`,
which `serve --user`, and so the Debian package, gave up. Writes through `io_uring` are hidden from any node.
**Cause.** A request does not say that it has `RWF_APPEND`. Only `/proc` does.
**Fix.** For `serve --user`, see [service-spoils-appends](service-spoils-appends.md). Any other node takes such an append for a write at the end, and since
[staged-write-wipes-later-save](staged-write-wipes-later-save.md) was fixed, the record that it would cover stays in a conflict copy.
**Test.** `tests/defects/saves/unprivileged-node-spoils-appends.sh` failed before and passes now.
**Cost.** None more.
**What is left.** [unprivileged-node-misplaces-appends](unprivileged-node-misplaces-appends.md).
