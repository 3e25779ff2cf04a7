# A second renumbering beside an editor that made the first leaves a needless copy
Status: open

**How it showed.** Found by a tester of the fixes. Nothing is lost.
**Cause.** By reading, the fix of [editor-that-renumbers-leaves-no-copy](editor-that-renumbers-leaves-no-copy.md) leaves the editor stale under the new name, and a later `mv` of its file passes for its save. That fix is kept, since its bug lost a version.
**Fix.** None was tried.
**Test.** `tests/defects/saves/second-renumbering-makes-needless-copy.sh`, which is expected to fail.
**Cost.** None.
