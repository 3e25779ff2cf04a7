# A mirror takes the files out of a folder that was moved in the tree
Status: fixed

**Found by** a tester of the fix for `mirror-empties-folder-that-it-says-stays`.
**How it showed.** A team had moved its folder in the tree. At the source its files went to a bin, which was later emptied. One pass emptied the team's folder while saying that it stays, and the next deleted the files that nobody had saved.
**Cause.** `follow_move` (`import/src/mirror/merge.rs`) takes a thing that was moved along with its directory for unmoved. Only removals look at the directories above.
**Fix.** What the source moves out of a directory that was moved in the tree has been moved on both sides, and stays. A move within that directory still follows.
**Test.** `tests/defects/upkeep/mirror-takes-files-out-of-moved-folder.sh`.
**Cost.** None.
