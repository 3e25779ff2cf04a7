# Rewriting a file's blocks again and again gave `ENOSPC` on an empty disk
Status: fixed

**How it showed.** After 1.3 GB of rewriting a 32 MiB scratch file, a `write` failed with most of the disk free.
**Cause.** A stage counted the room for joining every piece that it had ever stored, also those that had been overwritten.
**Fix.** Each piece carries its own figure, which goes with it.
**Test.** `tests/defects/saves/rewriting-in-place-gives-false-enospc.sh`, which failed before and passes now; `stage::tests::a_piece_that_has_been_overwritten_needs_no_room`.
**Cost.** None known.
