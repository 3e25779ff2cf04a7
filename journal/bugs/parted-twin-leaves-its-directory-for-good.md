# A merged file that is written in a private directory leaves its own for good
Status: fixed

**How it showed.** A tester of the fix of [parted-twin-keeps-unfinished-state](parted-twin-keeps-unfinished-state.md) used directories of mode 770. The renamed one ended up empty at every site, with a record of moves that nobody had made.
**Cause.** The other file is shown in the writer's directory meanwhile, and the save's guard named that one.
**Fix.** The guard names the file's own directory, if that has all the barriers of the writer's (`place_of_twin`, `tree/src/local/twins.rs`).
**Test.** `tests/defects/saves/parted-twin-leaves-its-directory-for-good.sh` failed before, and passes.
**Cost.** If it has fewer, the file still stays in the writer's directory, since the save was private.
