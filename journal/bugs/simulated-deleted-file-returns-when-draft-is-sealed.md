# In the simulator, a file that was moved and deleted shows again when that draft is sealed
Status: fixed

**Found by** the simulator's seed 1000883.
**How it showed.** One site moves a file out and deletes it. Another closes and moves its folder, and saves the file. Sealing brings the old version back, though the draft was said to hide nothing.
**Cause:** not traced. 0ec16ca0 fails in the same way.
**Test.** `tests/defects/simulated/simulated-deleted-file-returns-when-draft-is-sealed.sh`, which is expected to fail.
