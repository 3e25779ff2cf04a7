# A file that was deleted through Samba was restored without its streams
Status: fixed

**Found by** a tester.
**How it showed.** `hawser restore` succeeded, and the drawing had no stream.
**Cause.** Before it unlinks a file, Samba removes the streams of whatever has its path. The module passed that on as changes of the user's.
**Fix.** The module [leaves those removals out](../samba-requests.md#sambas-own-steps), and the unlink takes the streams along.
**Test.** `tests/defects/reported/file-deleted-through-samba-returns-without-streams.sh`.
