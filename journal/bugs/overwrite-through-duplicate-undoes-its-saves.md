# A program that overwrites a file again and again through duplicates of one descriptor loses its saves in a crash
Status: tried and failed

**How it showed.** In the review of [rewrite-through-duplicate-undoes-its-saves](rewrite-through-duplicate-undoes-its-saves.md), of which it is the rest. A program kept a file open, and for each save wrote over it through a duplicate,
cut it to its length and closed the duplicate. Its node was stopped half-way through the next save. The version from before the program began had the name, and the conflict copy had the last save with the new half written over it.
**Cause.** Only emptying the file ends the save before it. Any other write makes the close a pause in one rewrite, and every later close too (`fs/src/duplicates.rs`).
**What was tried.** `finish_closed_save` was called before any overwrite. The script then passed. But a program that closes a duplicate half-way and then patches its header makes the same calls,
and another site was given its half under the real name, where it had kept the last whole version. That breaks P9, so it was undone.
To keep each such close in the history, without giving it the name, would serve both. It needs a version that has no name, and has not been tried.
**Test.** `tests/defects/admitted/overwrite-through-duplicate-undoes-its-saves.sh`, which is expected to fail. Its control, which empties the file first, passes.
**Cost.** Such a program has to call `fsync`, or empty the file for each save.
