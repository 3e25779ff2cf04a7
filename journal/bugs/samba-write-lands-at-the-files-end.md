# A Samba client's next block went to the file's end
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** Two workers filled their own parts of one file, through handles that only write. The first one's second block came after the other's part, and left zeros.
**Cause.** Every write that followed on from one at the end was taken for an append, whatever lay at its offset.
**Fix.** A write moves only if others have put bytes there. [Where a write lands](../samba-requests.md#where-a-write-lands).
**Test.** `tests/defects/workstations/samba-write-lands-at-the-files-end.sh`, and `random-writers-lose-or-misplace-bytes`.
**Cost.** A write short of the end first reads what others have added there.
