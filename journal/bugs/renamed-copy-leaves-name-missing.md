# If a conflict copy is renamed before the primary has the original's bytes, the original's name is missing until they land
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** Tromso and Oslo both edit hull.dwg. Tromso's large version is first and keeps the name, and Oslo's is the copy. Oslo has both, and renames the copy, as the manual suggests. Nobody has moved or deleted hull.dwg. But at Bergen, which still lacks Tromso's bytes, the name is gone until they land.
**Cause.** A regression of 6c42bd75. A move waits for an incoming fork only if its author shows a sign of having had that (`has_left_regardless`), and renaming a copy left none.
**Fix.** An entry that moves or deletes one side says which other sides its site has, even if the primary has them too, since a takeover can undo that (`Action::Holds`, `tree/src/shown/sides.rs`). `Keep` would not do: another site's delete would give way to it.
The word is for one version. If the original's author saves again and sails, the rename shows and the name is empty, since to wait would be [the worse bug](absent-vessels-edit-hides-offices-moves.md).
**Test.** `tests/defects/fleet/renamed-copy-leaves-name-missing.sh`, `tools/sim/tests/all/late.rs`, and the simulator's `LateBytes`, which now knows what each site had.
**Cost.** A new operation and a new field, from level 4 on.
