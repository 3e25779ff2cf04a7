# A delete that waited for a viewer took a newer version's streams
Status: fixed

**Found by** a tester.
**How it showed.** The newer version stayed when the viewer closed, but its stream was gone at every site.
**Cause.** Before it unlinks a file, Samba removes the streams of whatever has its path. The module passed that on as changes of the user's.
**Fix.** The module [leaves those removals out](../samba-requests.md#sambas-own-steps), and the unlink takes the streams along.
**Test.** `tests/defects/reported/pending-delete-strips-newer-versions-streams.sh`.
