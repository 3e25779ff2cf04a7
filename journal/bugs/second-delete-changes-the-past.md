# Second delete changes the past
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** While the link is down, the vessel and the office each remove the same folder. The vessel's past is read for a second after its own delete, once while the link is still down, and once after it has come back.
**Harm.** The second time, that second has the folder and its file again. So the past shows a state that the site never had, for the whole of a voyage.
**Cause, by reading.** A branch keeps one `dismissed`, which is the office's once that is committed. `as_it_was` (past/src/then/mod.rs:240) dates the delete by when that one arrived, and knows nothing of the vessel's own.
**Test.** `tests/defects/administrator/second-delete-changes-the-past.sh`, which is expected to fail.
