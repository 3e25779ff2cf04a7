# An edit follows a file to its backup, and is deleted there while the real name stays empty
Status: fixed

**Found by** a review (K4). The audit's seed 550084 with `--editors` also lost a version in this setting, which was not traced further.
**How it showed.** A save broke off after moving the drawing aside. Another site's edit followed, and was deleted with the backup. It got no copy, and at its own site no record either.
**Cause.** The copy waited for a file to take the old name, and gave up after ten minutes. Records were only for other sites' versions.
**Fix.** The copy does not wait for that if the move is known to have been half of a save, or the deleting program knew another version under that name. Any other edit that has strayed gets a record when it goes unread, at its own site too.
**Test.** `tests/defects/saves/broken-save-strands-edit.sh` failed before.
**Cost.** If the move was a true rename, such a program leaves a copy under the old name. An edit that `mv` and `rm` take away, with no file coming to its name, has only the record: those are the calls of a plain rename and delete.
