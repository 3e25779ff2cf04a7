# A skipped move put private work in a public place
Status: fixed

**How it showed.** A user moved a directory home at sea and wrote in it, while somebody renamed it ashore.
**Cause.** A path protects what is beneath it, and no operation recorded that.
**Fix.** Guards. See [No outcome widens access](../private-work.md).
**Test.** `tests/defects/wrong-answers/skipped-move-exposes-work.sh`, which was written to show it at 0e48e28, and holds since 11c8d10. In Rust: `privacy::conflicts_leave_private_work_private`. It now also demands that the work survives.
**Cost.** One more operation for each directory that is worked in beneath a closed one.
**Review.** An independent review found the changed script as strict: every old demand remains.
