# Merged modes made a colleague's bytes set-user-id
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** At the office Kari makes her program, which only she may write, set-user-id. Later, on the vessel, she lets Ola write it, and he does. On one machine his write would clear the bit, as it does in the control, which has no cut.
**Cause.** crates/model/src/mode_change.rs, `mode_for`, keeps the bit that the vessel never saw, where its mode used to replace the office's. And a save clears only the bit that its own site shows.
**Fix.** A change that lets more people write drops that bit unless it meant it. The README lists the older case, in which the colleague could write already.
**Test.** `tests/defects/core/merged-modes-make-anothers-bytes-set-user-id.sh`.
**Cost.** None.
