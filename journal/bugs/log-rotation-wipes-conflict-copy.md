# Rotating a log wiped out its conflict copy
Status: fixed

**How it showed.** A program's log had become a conflict copy. It renamed `survey.log` to `survey.log.1` and made a new one, and its synced lines were in no file.
**Cause.** The two calls were taken for a stale editor's save, which takes the place of its own copy. The file that was moved aside was the other site's.
**Fix.** The copy stays if the file was moved to a name that is not a backup's, and also if the copy was last appended to, or patched without reading.
See [patch-overwrites-own-conflict-copy](patch-overwrites-own-conflict-copy.md). A file that was written whole, once, and is then renamed to `.bak` or `.old` and made anew is
still taken for a document that is being saved: the calls are the same.
**Test.** `tests/defects/saves/log-rotation-wipes-conflict-copy.sh`, which failed before and passes now; `saves::rotating_a_log_leaves_its_conflict_copy` in `crates/sim`.
**Cost.** None known.
**Review.** An independent review rotated to `.1` and to `.old`. The copy stayed.
