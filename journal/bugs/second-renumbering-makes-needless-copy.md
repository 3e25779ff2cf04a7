# A second renumbering beside an editor that made the first leaves a needless copy
Status: fixed

**How it showed.** Found by a tester of the fixes. Nothing is lost.
**Cause.** By reading, the fix of [editor-that-renumbers-leaves-no-copy](editor-that-renumbers-leaves-no-copy.md) leaves the editor stale under the new name, and a later `mv` of its file passes for its save. That fix is kept, since its bug lost a version.
**Fix.** As for [renumbering-beside-editor-makes-needless-copy](renumbering-beside-editor-makes-needless-copy.md).
**Test.** `tests/defects/saves/second-renumbering-makes-needless-copy.sh`.
**Cost.** None.
