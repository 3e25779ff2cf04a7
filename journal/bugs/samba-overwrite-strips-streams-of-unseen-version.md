# An overwrite through Samba took the streams of a version that it had not seen
Status: fixed

**Found by** a tester of Windows workstations.
**How it showed.** The vessel's version became a conflict copy, and its notes were on neither file.
**Cause.** Samba removes the streams at an open that overwrites, and that was saved at once. The copy was made later, of what was left.
**Fix.** The removals are [staged until the bytes are saved](../samba-module.md#streams), as for [dropped-overwrite-loses-streams](dropped-overwrite-loses-streams.md).
**Test.** `tests/defects/workstations/samba-overwrite-strips-streams-of-unseen-version.sh`, and `streams-go-unseen-at-two-sites`.
