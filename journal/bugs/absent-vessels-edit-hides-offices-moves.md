# A vessel that leaves before its bytes have arrived hides the offices' moves and deletes of those files
Status: open

**Found by** an independent test of the fleet.
**How it showed.** oslo and a vessel have both edited three drawings. The vessel's entries arrive, and its link goes before their bytes do. oslo, which has never seen the vessel's versions, moves one drawing, deletes another, and renames the third and starts a new file under its old name. At bergen, the primary, `hawser wait --site oslo` succeeds. But for as long as the vessel is away, bergen has nothing under the new names, still shows the deleted drawing, gives the old bytes for the new file's name, and shows the new file as a conflict copy. It calls all that `committed`.
**Cause,** by reading. crates/tree/src/shown/record.rs, `awaited_places` and `hold_back`: any face that leaves a place which an incoming fork wants is kept there, also if it was moved or deleted by somebody who never had that fork. crates/wan/src/wait/mod.rs, `await_programs`, does not look at what is held back. By reading.
**Fix.** None has been tried.
**Test.** `tests/defects/fleet/absent-vessels-edit-hides-offices-moves.sh`, which is expected to fail.
