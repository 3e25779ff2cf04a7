# The nightly pruning kept only a rotten backup
Status: fixed

**Found by** a second tester, working from the manual.
**How it showed.** One byte rotted in the newest backup's names, and `prune --keep 1 --yes` removed the sound one.
**Cause.** That of [prune-keeps-only-damaged-backup](prune-keeps-only-damaged-backup.md).
**Fix.** The same.
**Test.** `tests/defects/administrator/pruning-keeps-only-the-damaged-backup.sh`.
**Cost.** The same.
