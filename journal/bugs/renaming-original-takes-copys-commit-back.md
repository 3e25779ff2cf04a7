# Renaming original takes copys commit back
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A conflict copy is committed, and `hawser wait` has succeeded. The vessel sails, and somebody renames the original. Nobody touches the copy, and its name, bytes and inode stay. Yet it is called tentative for the rest of the voyage, as if the office did not have it. In the control another file is renamed.
**Harm.** Wrong answer.
**Cause, by reading.** Crates/tree/src/local/claim.rs:30, `slots_to_move`, pins the copy by a move to the name that it already shows. `is_ashore`, in crates/replica/src/ashore.rs, compares that place with the committed one, where the copy still wants the original's name.
**Test.** `tests/defects/checked/renaming-original-takes-copys-commit-back.sh`, which is expected to fail.
