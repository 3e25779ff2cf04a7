# A locked file lost its name to a file of a directory that merged with its own
Status: fixed

**How it showed.** A kept history of the simulator, with a few steps changed at random (`LocksHold`). The other file was saved in the same batch that moved its directory.
**Cause.** Each file that has lost a locked name gets it back. The newcomer had held that name in its own directory, so it did too, and it was the older.
**Fix.** Only a name that was locked before the command is given back (`give_back`, `tree/src/locked_names.rs`).
**Test.** `a-merge-brings-a-changed-rival-to-a-locked-name.ron` failed before, and passes.
**Cost.** None.
**Review.** Only the change was read, and nothing was run. No flaw was found.
