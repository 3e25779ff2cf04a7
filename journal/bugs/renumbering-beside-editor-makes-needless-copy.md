# Renumbering with `mv` beside an idle editor leaves a needless copy
Status: open

**How it showed.** Found by a tester of the fixes. Nothing is lost. 56a9070 does not have it.
**Cause.** `renaming_editor` in `fs/src/deputies.rs` takes the `mv` of a file that the editor has made for that editor's save. It probably came with the fix of [deputy-on-another-node-leaves-no-copy](deputy-on-another-node-leaves-no-copy.md), which is kept, since its bug lost a version.
**Fix.** None was tried.
**Test.** `tests/defects/saves/renumbering-beside-editor-makes-needless-copy.sh`, which is expected to fail.
**Cost.** None.
