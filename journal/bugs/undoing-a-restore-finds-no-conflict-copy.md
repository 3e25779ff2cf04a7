# Undoing a restore finds no conflict copy
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Kari at the vessel and Ola at the office both edit a drawing, and Kari's becomes a conflict copy. Root takes Kari's changes back with `restore --at --by`, which removes the copy. That was a mistake, so root runs the command that the restore has printed.
**Harm.** It fails with "no such file or directory", and Kari's work stays out of the tree.
**Cause, by reading.** The command names the longest path that has all the steps (`extent`, node/src/restore/to_time.rs:214), here the copy's shown name. The log knows a deleted copy only by the name of its original, so `Changes::read` (past/src/changes.rs:81) finds no holder of that path.
**Test.** `tests/defects/administrator/undoing-a-restore-finds-no-conflict-copy.sh`, which is expected to fail.
