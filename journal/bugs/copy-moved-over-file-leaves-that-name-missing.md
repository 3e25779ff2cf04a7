# A file that a conflict copy had replaced was missing
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** Tromso and Oslo both edit hull.dwg. Tromso's large version keeps the name, and Oslo's is the copy. Oslo has both, and moves the copy over issued.dwg. Bergen has the bytes of both the old and the new issued.dwg. But it has no such name until Tromso's hull.dwg has landed. In the control Oslo copies it over issued.dwg.
**Cause.** by reading. `Action::Holds` makes `hold_back` (crates/tree/src/shown/record.rs) keep the moved file at hull.dwg. That is for one object, so the same entry's delete of the file that it replaced shows at once.
**Fix.** The fix for [a renamed copy](renamed-copy-leaves-name-missing.md) is undone.
**Test.** `tests/defects/fleet/copy-moved-over-file-leaves-that-name-missing.sh`.
**Cost.** That bug is open again.
