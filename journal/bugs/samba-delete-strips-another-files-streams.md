# A delete through Samba took another file's streams
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** Another site put a drawing at the path of one that was open. The delete spared that drawing, but not its streams.
**Cause.** Before it unlinks a file, Samba removes the streams of whatever has its path. The module passed that on as changes of the user's.
**Fix.** The module [leaves those removals out](../samba-requests.md#sambas-own-steps), and the unlink takes the streams along.
**Test.** `tests/defects/workstations/samba-delete-strips-another-files-streams.sh`.
