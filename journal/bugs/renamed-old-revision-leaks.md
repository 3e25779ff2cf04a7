# Renaming a withheld old revision opened it to everybody
Status: fixed

**How it showed.** A private folder was cleaned and given away. Its new owner could not open the deleted file that a vessel [still kept](../revisions.md), but could rename it, also through Samba, and then read it at every site.
**Cause.** A move undoes a concurrent delete, and with it the barriers that the delete had noted. That takes it that the mover had not heard of the delete, nor of any opening up after it.
**Fix.** The rename gets `EACCES`, as the open does. To keep no file that was deleted behind a barrier would have left out every group's folder.
**Test.** `tests/defects/wishes/renamed-old-revision-leaks.sh`.
**Cost.** A rename by a user other than root reads the file's record once more.
