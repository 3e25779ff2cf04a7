# A renamed copy's saves showed under the original's name
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** Tromso and Oslo both edit hull.dwg. Tromso's large version keeps the name. Oslo has both, renames its copy to tender.dwg, and later saves a new design in that. Oslo is told that it is committed. But until Tromso's bytes have landed, the primary has no tender.dwg, and gives the tender for hull.dwg, under which name nobody saved it. In the control Oslo makes tender.dwg with `cp`.
**Cause.** by reading. `Action::Holds` makes `hold_back` (crates/tree/src/shown/record.rs) keep the renamed side at its old place, and `is_next` shows each later version there too, though it was saved after the move.
**Fix.** The fix for [a renamed copy](renamed-copy-leaves-name-missing.md) is undone.
**Test.** `tests/defects/fleet/renamed-copys-saves-show-under-originals-name.sh`.
**Cost.** That bug is open again.
