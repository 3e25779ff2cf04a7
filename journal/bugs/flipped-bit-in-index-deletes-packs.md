# One flipped bit in the content index had reclaiming delete sound packs
Status: fixed

**Found by** a tester.
**How it showed.** A lone node's files gave `EIO`, and the next reclaiming deleted 9 of 16 for good.
**Cause.** That of [the rows' list](flipped-bit-in-table-list-drops-saves.md). The index lacked some batches, but had a later checkpoint.
**Fix.** The same check. An index that fails it is made again from the packs before anything can sweep. Each scrub now checks the index's lists and journals too.
**Test.** `tests/defects/sectors/flipped-bit-in-index-deletes-packs.sh`.
**Cost.** Each scrub reads the index's journals, of up to about 128 MB.
