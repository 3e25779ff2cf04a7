# At a boot the node forgets that its clock was put forward
Status: open

**How it showed.** A file was deleted, the clock was put a day ahead under the running node, and the machine was started again. `restore --since 1h` succeeded without the file. It is a part of K48.
**Cause.** `node/src/clock.rs` keeps each step by the time since boot, and so drops them all with the boot's id.
**A way to mend it.** Keep each step by the wall clock's readings before and after it, and sync the file. Only a step while the machine is off is then unknown.
**Test.** `tests/defects/history/restore-since-forgets-clock-step-at-boot.sh`, which is expected to fail. It stands in for the boot by changing the id in the node's file.
