# A vessel that leaves before its bytes have arrived hides the offices' moves and deletes of those files
Status: fixed

**Found by** an independent test of the fleet.
**How it showed.** oslo and a vessel have both edited three drawings. The vessel's entries arrive, and its link goes before their bytes do. oslo, which has never seen the vessel's versions, moves one drawing, deletes another, and renames the third and starts a new file under its old name. At bergen, the primary, `hawser wait --site oslo` succeeds. But for as long as the vessel is away, bergen has nothing under the new names, still shows the deleted drawing, gives the old bytes for the new file's name, and shows the new file as a conflict copy. It calls all that `committed`.
**Cause.** Any file that left a place which an incoming fork wants was kept there, whoever had taken it away. `wait` did not look at what was held back, and waited for every frozen file, whoever had changed it.
**Fix.** A move or delete waits for a fork only if the primary has that, or its author shows a sign of having had it (`has_left_regardless`). `wait` asks `hiding_work_of` in `tree/src/shown/hidden.rs`, which covers both kinds, by whose change is hidden.
**Test.** `tests/defects/fleet/absent-vessels-edit-hides-offices-moves.sh`, and `a_fork_that_is_still_at_sea_hides_no_third_sites_move_or_delete`.
**Cost.** If a third site has both sides before the primary does, and renames the copy, the name is empty elsewhere until the other side has landed. The simulator's `LateBytes` demanded the old behaviour, and now leaves out that case.
