# Moved folder comes back empty
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Skarv is at sea, and its crew move the folder `drafts/winch` to `approved/winch`, to keep it. At Bergen somebody clears out `drafts` with `rm -r`.
**Harm.** `approved/winch` is empty at every site. `hawser conflicts` says of it that "the delete was undone", and offers only `--dismiss`. Nothing says that the drawings are gone, and they end with the history.
**Cause, by reading.** The move revives only the directory's own object (crates/rules/src/moves.rs:54). Each file's delete finds the file where its author saw it, since its parent is the same object (crates/rules/src/deletes.rs:15). The record's text is that for a file (crates/node/src/conflicts/mod.rs:311).
**Test.** `tests/defects/between-sites/moved-folder-comes-back-empty.sh`, which is expected to fail.
