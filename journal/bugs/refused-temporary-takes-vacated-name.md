# On a full disk, half a temporary file took the name of a file that had just been removed
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** The drawing had 6 of 20,000,006 bytes. It was a regression, from 87d2d232, and was in no release.
**Cause.** Any file with a saved part passed for a log that is being rotated.
**Fix.** That exception is gone. [A rotation](full-disk-refuses-a-logs-rotation.md) is refused too.
**Test.** `tests/defects/clients/refused-temporary-takes-vacated-name.sh`, which failed without the fix.
**Cost.** None known.
