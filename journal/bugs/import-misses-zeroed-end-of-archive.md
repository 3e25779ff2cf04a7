# An import does not notice that the rest of an archive is zeros
Status: open

**How it showed.** It was left by the fix of [import-stops-silently-at-zero-block](import-stops-silently-at-zero-block.md).
**Cause.** Zeros are how an archive ends, and tar has no checksum of data. Any amount of them is taken for padding.
**Fix.** None yet.
**Test.** `tests/defects/admitted/import-misses-zeroed-end-of-archive.sh` showed it at d4c99df, and is expected to fail.
**Cost.** None.
