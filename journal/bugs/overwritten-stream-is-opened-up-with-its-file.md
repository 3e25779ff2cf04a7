# A stream that is being overwritten is opened up with its file
Status: fixed

**Found by** a tester of [staged streams](../samba-module.md#streams). No release has it.
**Cause.** The site keeps the old stream until the close, and a `chmod` meanwhile gave it the new rights.
**Fix.** Before anything is opened up, each node removes the old streams that its clients have written over, and saves the halves under their marked names. A drop after that leaves no old stream.
To refuse the `chmod` would fail each copy that sets rights before its close, and to finish the stream would give a half the real name.
A tester found that this also took the old streams of files that all could read. Those now stay (`tests/defects/samba/chmod-of-public-file-costs-its-old-stream.sh`).
**Test.** `tests/defects/access/overwritten-stream-is-opened-up-with-its-file.sh`.
