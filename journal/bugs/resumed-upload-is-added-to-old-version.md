# A resumed upload was added to the old version
Status: fixed

**Found by** a tester.
**How it showed.** A client lost its connection, asked for the size, and sent the bytes from there on. The file began as the old version and ended as the new.
**Cause.** A write at the old version's end counted as an unrelated append whenever the half was shorter.
**Fix.** After a broken rewrite it is refused. [Two older stories](../test-changes.md#a-write-at-the-old-versions-end) had demanded the opposite.
**Test.** `tests/defects/reported/resumed-upload-is-added-to-old-version.sh`.
**Cost.** A client that only means to append must first read the file.
