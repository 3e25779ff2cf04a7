# If a vessel settles a conflict and is lost before its bytes arrive, no version of the file is shown
Status: open

**Found by** an independent test of the fleet.
**How it showed.** The office and a vessel both edit the committed hull.dwg. Aboard, the crew puts the office's version aside as theirs.dwg, gives its own the name, and deletes theirs.dwg. The entries arrive, the bytes do not, and the vessel is lost and retired. The office now shows no version of the drawing under any name, although it had both the one that the vessel started from and its own. There is only a `lost-save` record.
**Cause,** by reading. crates/tree/src/shown/missing.rs. `earlier_versions` leaves out the common ancestor, since `Object::is_dismissed` counts it as deleted once the other fork is. `displaced_by` finds that fork only if it was deleted under one of the missing branch's own names. By reading.
**Fix.** None has been tried.
**Test.** `tests/defects/fleet/missing-fork-leaves-no-version.sh`, which is expected to fail.
