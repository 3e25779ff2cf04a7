# After a crash, the backup of a file that only one program saves can get a conflict copy
Status: fixed

**How it showed.** Found by the audit, in seeds 1503 (`--sick`) and 1507 (`--services`) at d534131, and 4101 (`--network`) at 4be6a3e. A program saved by renaming `doc` to `doc.bak` and its new file to `doc`. Its node was killed during
a save that took effect, and it then saved twice. The killed save stayed as a conflict copy of `doc.bak`. Nothing was lost.
**Cause.** The node never heard that the killed save had ended, so it took the program for one that had missed a version of `doc`. That knowledge followed the file to `doc.bak`, and the next rename there was judged as a stale save of the backup.
It needs a `doc` that another site once made, which the first six scripts lacked: forty writers under five kills left no copy on files of their own, and 30 on bergen's.
At first the rename passed for a save because a restart forgot that the program had only renamed files to `doc.bak`. [The rule for unread work](../unread-work.md) mended that, and opened another way, which gave 20 copies in the same test:
a program that had never read `doc` stayed the maker of a temporary file, long after that had become the document.
**Fix.** A file stops being a temporary one when the site takes its rename for a save. A rename to the file's own backup is never its maker's save.
**Test.** `tests/defects/audited/lone-writers-backup-gets-a-copy.sh`. Its case `halfway` fails at 738dc85, and `unread` and `other` at f2e30e4.
**Cost.** None. The forty writers now leave no copy.
