# A restored folder lost its quota to a stopgap that had been moved away
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** A folder with a quota is deleted by mistake, and a scanner makes an empty one of that name. That is moved out of the way, the folder is restored, and the stopgap is removed. Now there is no quota. In the control the stopgap is removed without a move.
**Cause.** crates/tree/src/rulings.rs, `name_heirs`, makes any directory that is moved from the place the heir, for good.
**Fix.** An heir counts only while no directory has the deleted folder's place.
**Test.** `tests/defects/history/restored-folder-loses-quota-to-stopgap.sh`.
**Cost.** A restored folder that is moved still loses its quota to a new one at its old place, since nothing tells it from a stopgap.
