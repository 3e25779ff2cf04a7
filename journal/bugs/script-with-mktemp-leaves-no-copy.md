# A stale script left no copy if `mktemp` had created the file that it wrote
Status: fixed

**How it showed.** A tester of [the fix for deputies](deputy-on-another-node-leaves-no-copy.md) had a shell read a list, write a file from `mktemp`, and run `mv`. The version that had come meanwhile was only in the history.
**Cause.** Only the process that created a file counted as its maker.
**Fix.** So does the one that saves its first bytes (`Editors::makers`, `fs/src/editors.rs`).
**Test.** `tests/defects/saves/script-with-mktemp-leaves-no-copy.sh` failed before, and passes.
**Cost.** None.
