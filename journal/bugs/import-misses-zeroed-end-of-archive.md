# An import did not notice that the rest of an archive was zeros
Status: fixed

**How it showed.** All of an archive after its first file read as zeros. The import succeeded, and said that nothing was left out.

**Cause.** Zeros are how an archive ends, and any amount of them was taken for padding.

**Fix.** More zeros than `tar` adds by default are an error, after all before them has been imported.
Zeros in place of one file's data, or of entries within the last record of 10 KiB, give exactly the bytes of another valid archive, so no fix is possible for those.

**Test.** `tests/defects/admitted/import-misses-zeroed-end-of-archive.sh` failed before and passes now. It also imports sound archives with each amount of padding.

**Cost.** A sound archive with a blocking factor over 20 may be imported whole and still end in that error, which says so.

**Review.** An independent review imported archives of 21 sizes, and with blocking factors of 1, 20 and 21, without an error. With 64 and 126 it got the error above.
