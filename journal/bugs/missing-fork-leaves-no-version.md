# If a vessel settles a conflict and is lost before its bytes arrive, no version of the file is shown
Status: fixed

**Found by** an independent test of the fleet.
**How it showed.** The office and a vessel both edit the committed hull.dwg. Aboard, the crew puts the office's version aside as theirs.dwg, gives its own the name, and deletes theirs.dwg. The entries arrive, the bytes do not, and the vessel is lost and retired. The office now shows no version of the drawing under any name, although it had both the one that the vessel started from and its own. There is only a `lost-save` record.
**Cause.** `displaced_by` in `tree/src/shown/missing.rs` looked only for files that were deleted under one of the missing branch's own names.
**Fix.** It also takes the other forks of the file, wherever they were deleted, and a file that was first renamed within the directory. Each comes back under the name that it had last.
**Test.** `tests/defects/fleet/missing-fork-leaves-no-version.sh`, and `a_file_that_was_put_aside_for_it_and_deleted_there_comes_back`.
**Cost.** A missing file that was moved has its directory's deleted files read once.
