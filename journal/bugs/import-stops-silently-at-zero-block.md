# An import ended with success at a block of zeros
Status: fixed

**How it showed.** Two archives in a row, or one with a zeroed sector, gave "0 left out" and lacked all later files.

**Cause.** Nothing looked past the first block of zeros.

**Fix.** The stream is read to its end, and anything but zeros there is an error. It does not go on with the next header, since it cannot
know what the zeros replaced.

**Test.** `tests/defects/fleet/import-stops-silently-at-zero-block.sh` failed before and passes now.
`import::generated_and_damaged_archives_arrive_as_gnu_tar_unpacks_them_or_with_an_error` compares with GNU tar; its script fails on the old
program.

**Cost.** Archives in a row must be imported one by one. The import waits for its input to be closed. For zeros in place of
the whole rest of an archive, see [the next fix](import-misses-zeroed-end-of-archive.md).
**Review.** An independent review cut an archive at five places and joined two. Each was an error, unless only padding was missing.
