# Renumbering with `mv` beside an idle editor leaves a needless copy
Status: fixed

**How it showed.** Found by a tester of the fixes. Nothing is lost. 56a9070 does not have it.
**Cause.** `renaming_editor` in `fs/src/deputies.rs` takes the `mv` of a file that the editor has made for that editor's save. It probably came with the fix of [deputy-on-another-node-leaves-no-copy](deputy-on-another-node-leaves-no-copy.md), which is kept, since its bug lost a version.
**Fix.** A process stops counting as a file's maker once it has put that in a document's place. A later `mv` is then no save of its own.
**Test.** `tests/defects/saves/renumbering-beside-editor-makes-needless-copy.sh`.
**Cost.** None.
