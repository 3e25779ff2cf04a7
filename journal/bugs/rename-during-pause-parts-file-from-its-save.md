# A rename during a pause parts a file from its save
Status: fixed

**Found by** an independent test of the clients and connectors, from a lead in the verdicts.
**Promise.** P8, P20. semantics.md admits that a moved version "stays as it is", but the known issues do not list it.
**How it showed.** A program is rewriting `draft` when its node is paused for over 10 s. Another node renames it to `final`. The node goes on, and the program's `fsync` and `close` succeed.
`final` has the old bytes, and the save is a conflict copy of `draft`, which no longer exists. No bytes are lost. Without the pause `final` has the save.
**Cause.** By reading: `in_place_of` in `crates/tree/src/local/resume.rs` looks for the last whole version only under the name that the rewrite had.
**Fix.** None has been tried. Find that version by its object, and if its bytes are unchanged, resume the rewrite where it is now.
**Test.** `tests/defects/clients/rename-during-pause-parts-file-from-its-save.sh`, which is expected to fail.
