# A mirror keeps a stale branch in a moved repository
Status: fixed

**Found by** a tester of [the fix for a cleared folder with a note](mirror-empties-moved-folder-that-has-a-note.md), which caused it. 0.3.0 follows the deletes.
**How it showed.** The source removed one file of a checkout that had been renamed in Hawser, committed, and ran `git gc`. After a pass the branch in Hawser lacked that commit.
**Cause.** One of two names makes `docs` cleared, and one cleared folder of two makes the checkout so. Hidden names do not count towards that, but all deletes beneath them are skipped too. So the loose ref stays, and hides the packed one.
**Fix.** Deletes beneath a hidden folder follow, unless that folder is itself gone or cleared.
**Test.** `tests/defects/mended/mirror-keeps-stale-branch-in-moved-repository.sh`.
