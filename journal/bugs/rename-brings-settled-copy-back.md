# Rename brings settled copy back
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** `hull.dwg` has a conflict copy. Bergen settles that with `--keep original`. Skarv, at sea, renames `hull.dwg`, and never touches the copy.
**Harm.** The deleted copy is back at every site, with two open conflicts. One says that "another site had moved it here", which nobody has.
**Cause, by reading.** A rename pins the copies with moves that nobody asked for, and such a move revives a deleted file like any other (crates/rules/src/moves.rs:54).
**Test.** `tests/defects/between-sites/rename-brings-settled-copy-back.sh`, which is expected to fail.
