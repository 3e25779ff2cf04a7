# A part of an upload in three parts was nowhere
Status: fixed

**Found by** a tester.
**How it showed.** The rest of the second part went to the file's end, where the third wrote over it.
**Cause.** That of [samba-write-lands-at-the-files-end](samba-write-lands-at-the-files-end.md).
**Fix.** The same. [Where a write lands](../samba-requests.md#where-a-write-lands).
**Test.** `tests/defects/reported/samba-writes-land-at-the-wrong-offset.sh`, and `random-writers-lose-or-misplace-bytes`.
