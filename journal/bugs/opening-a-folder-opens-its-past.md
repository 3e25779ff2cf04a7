# Opening a folder opened what had been deleted or saved over in it
Status: fixed

**How it showed.** While reviewing `restore`: a stranger restored a 0666 file that had been deleted from a 0700 folder before that was opened, and
root's `restore --since` put such a file in the open.
**Cause.** The history went by the present permissions of the directories.
**Fix.** Deletes name their barriers too (`Conceal`). Once one of those has gone, the version is only for its owner, those who saved or deleted it,
and those whom that barrier is known to have admitted. A restore of a deleted file closes it to all but its owner.
**Test.** `tests/defects/access/opening-a-folder-opens-its-past.sh` failed before and passes now.
**Cost.** One more operation for each delete beneath a closed directory. A barrier is only a hash, so after a directory's access list has changed,
colleagues need the owner or an administrator for its earlier past.

**Review.** In an independent review a stranger could not restore a file from the opened folder, or from a deleted directory in it. They
could restore a symbolic link, and learn the names of deleted directories and of the files in them.
Since that review, deleted links and directories are concealed too, and the script tries them.
A second look found those closed, but their names in the list of what a stranger's `restore` had left out. They are no longer listed.
**Review of the tests.** An independent review read the script's last change: the same `restore` runs, its output is now judged too, and every earlier demand stays.
