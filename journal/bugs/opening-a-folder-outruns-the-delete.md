# Opening a folder showed other sites what had just been removed from it
Status: fixed

**How it showed.** Kari deleted a file and then opened her 0700 folder. Other sites got the `chmod` 2 s before the delete, and anybody there could
read the file.
**Cause.** A directory's change was sealed at once, while the delete waited in its draft. A relative had no such bound: if she saved over the file
instead, other sites showed the old bytes in the open folder until the new ones had landed. So they did if she moved the cleaned file, or a directory
above it, out of the folder.
**Fix.** A call that takes a barrier away from a directory, or a directory from behind one, first seals the drafts beneath it. A save behind barriers
names them on the version that it replaces (`Conceal`). While a site shows such a version and one of them is no longer above it, only its owner and
root can open it.
**Test.** `tests/defects/saves/opening-a-folder-outruns-the-delete.sh` failed before and passes now. Also
`what_was_deleted_or_saved_over_is_not_opened_up_with_its_directory` and `what_was_opened_up_before_it_was_saved_over_stays_readable` in
`sim/tests/all/privacy.rs`.
**Cost.** One more operation for each save beneath a closed directory. After any change of who may enter such a directory, files in it whose newer
version is still incoming give others `EACCES` until that lands. The record version and the data format are raised.
**Review.** An independent review tried `fsync` while open, saves by rename and by delete and create, moving out, and a stranger's `truncate`, append and
`history --cat`, which held. A file that was still open did not: see [opening-a-folder-outruns-the-rewrite](opening-a-folder-outruns-the-rewrite.md).
