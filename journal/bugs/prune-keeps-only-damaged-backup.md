# Pruning removed the last sound backup
Status: fixed

**Found by** a tester.
**How it showed.** With one flipped bit in the newest backup, `prune --keep 1` exited with 0. What stayed gave none of 21 files.
**Cause.** It read neither the pages of rows nor the chunks.
**Fix.** It reads all that stays, and refuses at the first damage.
**Test.** `tests/defects/reported/prune-keeps-only-damaged-backup.sh`; `crates/backup/tests/pruning.rs`.
**Cost.** As for [the deleted pack](prune-deletes-pack-that-newest-backup-needs.md).
