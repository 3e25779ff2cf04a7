# In the simulator, a file that was moved and deleted shows again when that draft is sealed
Status: fixed

**Found by** the simulator's seed 1000883.
**How it showed.** One site moves a file out and deletes it. Another closes and moves its folder, and saves the file. Sealing brings the old version back, though the draft was said to hide nothing.
**Cause.** The other site's guard makes the move be skipped, so the delete loses too. A draft knew that it hid this only if the moved file was still there.
**Fix.** `Record::is_masking` also asks where a file was moved before its removal.
**Test.** `tests/defects/simulated/simulated-deleted-file-returns-when-draft-is-sealed.sh`.
