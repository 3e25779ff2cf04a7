# A pause loses unsynced commits of a connection that truncates its journal and never unlocks
Status: open

**Found by** trying variants of [the exclusive connection](pause-drops-exclusive-commits.md).
**How it showed.** With `journal_mode=truncate`, `locking_mode=exclusive` and `synchronous=off`, rows were gone after a pause of over 10 s.
**Cause.** Only writes pass through `saving_commits`, and this commit ends in `ftruncate`.
**Fix.** None has been run. That function knows truncations already, so it should be called by `FileSystem::edit`, and not by `write_part`.
**Test.** `tests/defects/clients/pause-drops-commits-that-truncate.sh`, which is expected to fail.
