# Half of a version that nobody wanted kept all incoming files out
Status: fixed

**How it showed.** A file too large for a vessel was saved over with a small one. The vessel kept its part of the first, and took in nothing more.

**Cause.** A transfer that had begun was always finished before its successor.

**Fix.** See [large-files-deadlock-for-room](large-files-deadlock-for-room.md).

**Test.** `tests/defects/bytes/superseded-transfer-blocks-all-incoming.sh` failed before, and passes now.

**Cost.** As there.
