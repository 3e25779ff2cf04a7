# A Windows program's line covered a job's saved line
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** A job on another node appended to a log that a Windows program had open. That program's next line went over it.
**Cause.** A first write at the size that the open had told, and any after a line at offset 0, were ordinary writes. Nothing asked what they covered.
**Fix.** A line that follows the handle's last goes to the end. Any other write leaves the covered version as a copy. [Where a write lands](../samba-requests.md#where-a-write-lands).
**Test.** `tests/defects/workstations/samba-log-line-covers-saved-append.sh`, and `random-writers-lose-or-misplace-bytes`.
**Cost.** A copy where two writers meet in one log.
