# A mirror leaves a git branch at an old commit in a folder that was renamed
Status: open

**Found by** a tester of the fix for `mirror-empties-folder-that-it-says-stays`, which caused it.
**How it showed.** A project's folder was renamed in the tree. At the source a commit and `git gc` followed. After the next pass the branch was at the earlier commit, and `--compare` exited with 0.
**Cause.** No delete is brought over beneath a directory that was moved in the tree (`import/src/mirror/removal.rs`), while edits and new files are. The deleted loose ref stayed, and overrode `packed-refs`.
**Test.** `tests/defects/upkeep/mirror-takes-back-commits-in-renamed-folder.sh`.
