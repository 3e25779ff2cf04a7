# A delete that was undone had still taken the streams
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** An edit at another site beat a delete in Explorer, and the drawing stayed without its properties.
**Cause.** Before it unlinks a file, Samba removes the streams of whatever has its path. The module passed that on as changes of the user's.
**Fix.** The module [leaves those removals out](../samba-requests.md#sambas-own-steps), and the unlink takes the streams along.
**Test.** `tests/defects/workstations/samba-delete-strips-streams-of-file-that-stays.sh`.
