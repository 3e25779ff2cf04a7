# A program that overwrote a file again and again through duplicates of one descriptor lost its saves in a crash
Status: fixed

**How it showed.** In the review of [rewrite-through-duplicate-undoes-its-saves](rewrite-through-duplicate-undoes-its-saves.md), of which it is the rest. A program kept a file open, and for each save wrote over it through a duplicate,
cut it to its length and closed the duplicate. Its node was stopped half-way through the next save. The version from before the program began had the name, and the conflict copy had the last save with the new half written over it.
**Cause.** Only emptying the file ended the save before it. Any other write made the close a pause in one rewrite, and every later close too (`fs/src/duplicates.rs`). The site kept only the latest bytes of a rewrite.
**What failed.** At first any overwrite ended the save before it. But a program that closes a duplicate half-way and then patches its header makes the same calls, and another site was given its half under the real name.
**Fix.** A file's hold keeps what was last closed once unclosed writes replace it (`LastClose`, `tree/src/sketch.rs`). If the rewrite is broken off, that becomes a conflict copy, no more open than it was. This needs no `/proc`, and holds for any close.
And a program that has written all of the file between two of its closes is known to save that way. Its closes are [meant](open-file-withholds-its-save.md), and its next overwrite ends the save, which then keeps the name.
**Test.** `tests/defects/admitted/overwrite-through-duplicate-undoes-its-saves.sh` and `overwrite-through-duplicate-by-other-ways.sh` failed before, and pass.
**Cost.** After a program's first such save, or one that only patches, a crash still gives the name to the last version that is known to be whole, with the save beside it: nothing tells that close from a pause.
The closed bytes take room until the next close. A node that was only paused leaves that copy behind. The data format and the version of records were raised.
**Review.** By a tester, of the fix as it then was: Killed a node under six kinds of overwrite after a close: the closed bytes were always in a copy. Shell redirections stay unpublished. One regression: patched-header-publishes-half-a-save.
