# If a file has a conflict copy, an absent vessel's edit still hides an office's move of it
Status: fixed

**Found by** an independent test of the core, with random histories and paused links.
**How it showed.** Two offices and a vessel edit `draft.dwg`, and the vessel's link goes before its bytes do. Bergen moves the drawing over `hull.dwg` and saves that. While the vessel is away, Oslo has no `hull.dwg`, shows the new save as `draft.dwg`, and its `hawser wait --site bergen` times out. That breaks P10 and P33. In the control Oslo made no edit, so there is no copy. The fix of [the case without one](absent-vessels-edit-hides-offices-moves.md) does not cover it.
**Cause.** By reading, in crates/tree/src/shown/record.rs. The move pins the copy. `departure` is `None` for a pin, so `has_left_regardless` is false for the copy's face. The place is then awaited, and `hold_back` keeps the drawing there. The delete of `hull.dwg` goes through.
**Fix.** None has been tried. Let a pin leave regardless if the move or delete that caused it has.
**Ended** by [holding entries](../arrivals.md). Entries are held, and not objects, so the move waits for nothing of the vessel's.
**Test.** `tests/defects/core/move-beside-copy-waits-for-absent-vessel.sh`.
