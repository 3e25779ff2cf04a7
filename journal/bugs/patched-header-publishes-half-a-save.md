# Half a save was published if its program had closed a duplicate while the file was still empty
Status: fixed

**How it showed.** A tester of [the fix for overwrites through duplicates](overwrite-through-duplicate-undoes-its-saves.md), which caused it, closed one descriptor of an emptied file, wrote a first part, closed another and patched the header. Other sites got that half.
**Cause.** What was written after the close of an empty file counted as having written over all of it.
**Fix.** The count begins only at a close that leaves bytes (`note_openers_close`, `fs/src/progress.rs`).
**Test.** `tests/defects/saves/patched-header-publishes-half-a-save.sh` failed before, and passes.
**Cost.** None.
