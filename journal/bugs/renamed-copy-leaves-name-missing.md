# If a conflict copy is renamed before the primary has the original's bytes, the original's name is missing until they land
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** Tromso and Oslo both edit hull.dwg. Tromso's large version is first and keeps the name, and Oslo's is the copy. Oslo has both, and renames the copy, as the manual suggests. Nobody has moved or deleted hull.dwg. But at Bergen, which still lacks Tromso's bytes, the name is gone until they land.
**Cause.** A regression of 6c42bd75. In crates/tree/src/shown/record.rs, `has_left_regardless`: renaming a copy leaves no keeper on the original, so Oslo "shows no sign" of having had it. The simulator's `LateBytes` excuses the same case (`is_third_sites_doing`).
**Tried.** The rename said in the log that its author had the original, and other sites held the move back. They did not hold back what followed it, so [later saves showed under the original's name](renamed-copys-saves-show-under-originals-name.md), and [a file that the copy replaced was missing](copy-moved-over-file-leaves-that-name-missing.md). It was undone, with its two simulated stories. 6c42bd75 stays, since [its bug](absent-vessels-edit-hides-offices-moves.md) was worse: it gave wrong bytes under a name for as long as a vessel was away.
**Ended** by [holding entries](../arrivals.md). The rename names the version that its author had at the original's name.
**Test.** `tests/defects/fleet/renamed-copy-leaves-name-missing.sh`.
