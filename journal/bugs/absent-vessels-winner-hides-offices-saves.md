# An overlap aboard an absent vessel hid an office's saves of the file
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** Programs on two nodes of a vessel overlap in a model. The vessel sails when the loser's bytes have crossed, but not the winner's. The offices go on showing hull.model, and Oslo saves it. Bergen has the bytes, but shows them under no name for as long as the vessel is away, and `hawser wait --site oslo` hangs.
**Cause.** A regression of 31198078. In crates/tree/src/shown/frozen.rs, `freeze_files_displaced`, freezes the whole object until the winner has landed, and with it all that other sites do to it later. By reading.
**Fix.** That commit was undone. [The next fix](old-conflict-copy-jumps-into-the-name.md) keeps nothing back.
**Test.** `tests/defects/fleet/absent-vessels-winner-hides-offices-saves.sh`.
