# A stale editor that reads its own header back leaves no copy
Status: open

**Found by** a tester of [the fix for a load after an unchanged save](load-after-unchanged-save-leaves-copy.md), which caused it. 0.3.0 leaves not even a record.
**How it showed.** A stale editor rewrote a header that was over half of the file, synced it, read it back and saved the rest. The other site's version got a lasting record, but no copy.
**Cause.** After an unchanged save, reads of the bytes that the handle has just written count as reads of that version.
**Test.** `tests/defects/mended/stale-editor-that-reads-own-header-back-leaves-no-copy.sh`.
