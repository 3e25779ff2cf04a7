# A close does not reach other sites while a duplicate of its descriptor stays open
Status: open

**How it showed.** A program rewrote a report, closed one descriptor and kept a duplicate. Other sites did not get it, and `hawser wait` did not bring it.
**Cause.** A rewrite is held until its last descriptor is gone, or until an `fsync`.
**Fix.** None is possible without breaking another promise. The node gets the same requests (empty, write, close, and no release) from the first child of
`script > file`, whose half of a rewrite must never take the name at other sites. The bytes are durable meanwhile, and an `fsync` or the last close sends them.
**Test.** `tests/defects/admitted/open-file-withholds-its-save.sh`, which is expected to fail.
**Cost.** None.
