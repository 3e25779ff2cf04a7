# A damaged note of pruning failed every later backup
Status: fixed

**Found by** a tester.
**How it showed.** After one flipped bit under `pruned/`, each `create` and `prune` failed, also after `--repair`, while `verify` said that all was sound.
**Cause.** The notes were the only word on which packs were gone on purpose.
**Fix.** A note is a hint, and a damaged one is passed over. If a pack is missing that no note names, `create` reads the newest backup, and fails only if that needs it. The next pruning writes the note again.
**Test.** `tests/defects/reported/damaged-pruning-note-stops-all-backups.sh`; `crates/backup/tests/pruning.rs`.
**Cost.** Until the next pruning or changed backup, `create` reads a whole backup first. So it does before it fails for a pack that is really lost.
