# A mirror brought edits but no deletes into a renamed folder
Status: fixed

**Found by** a tester of [the fix for moved folders](mirror-empties-folder-that-it-says-stays.md), which caused it.
**How it showed.** After a commit and `git gc` at the source, a stale loose ref kept the branch at an old commit.
**Cause.** Nothing at all was removed beneath a directory that had been moved in the tree.
**Fix.** That holds only if the source has removed or emptied that directory. While the source works in it, its deletes follow.
**Test.** `tests/defects/upkeep/mirror-takes-back-commits-in-renamed-folder.sh`.
**Cost.** A source that clears the folder piece by piece, over several passes, clears it in the tree too. Each dry run names what goes.
