# A pause loses unsynced commits of a connection that truncates its journal and never unlocks
Status: fixed

**Found by** trying variants of [the exclusive connection](pause-drops-exclusive-commits.md).
**How it showed.** With `journal_mode=truncate`, `locking_mode=exclusive` and `synchronous=off`, rows were gone after a pause of over 10 s.
**Cause.** Only writes passed through `saving_commits`, and this commit ends in `ftruncate`.
**Fix.** That of [pause-rolls-back-commit-beside-open-query](pause-rolls-back-commit-beside-open-query.md), at the same cost.
**Test.** `tests/defects/clients/pause-drops-commits-that-truncate.sh`.
