# A dropped overwrite gave the old version its date
Status: fixed

**Found by** a tester.
**How it showed.** The old version got its name back with the new one's date, so `rsync` passed over it.
**Cause.** Samba dates a file late in its close, by when the half had been set aside and the descriptor stood for the old version.
**Fix.** The module sets no date through a handle that it has reported as dropped.
**Test.** `tests/defects/reported/dropped-copy-gives-old-version-its-date.sh`.
