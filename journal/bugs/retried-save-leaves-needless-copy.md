# A save by delete and create that is tried again after a crash leaves a needless copy
Status: fixed

**How it showed.** Found by the audit, in seed 1804 (`--wider`) at 199288d7. A writer's first save of a file that bergen had made was cut off by its node's death. The old version came back, as it should.
The writer's next save left that as a `same-name` conflict copy. Nothing is lost. It shows at ffea39c too.
**Cause.** The node remembers that the program knew the empty version which it had created. The site had forgotten that id, and took the version that came back for one that the program had missed.
**Tried.** Noting the old version as the new id of the undone one, as after a change of leader, was dropped on reading: a handle that outlives its hold would then follow the old version to wherever it has been moved.
**Fix.** The site notes which version came back for which, and for whom. That user's next save replaces just that version without a copy. The record in `hawser unread` stays.
**Test.** `tests/defects/audited/retried-save-leaves-needless-copy.sh`
