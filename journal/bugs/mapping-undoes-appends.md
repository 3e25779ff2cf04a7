# A mapping put zeros over records that had been appended to its page
Status: fixed

**How it showed.** `mapping-undoes-appends.sh` had been written for a suspicion, and passed. Played again and again, it lost up to three confirmed records in 7 of 84 runs.
**Cause.** A trace showed it. The kernel read the file's last page while it still had an older size, and wrote the page back as far as that. When it had learnt the new size, it wrote it back again,
with zeros from the old end on. The page's [twin](mapping-undoes-another-nodes-writes.md) had the records there, so the zeros passed for a store.
**Fix.** A twin notes how much of its page was last written back. Zeros beyond that are no change (`fs/src/twins.rs`).
**Test.** `tests/defects/saves/mapping-undoes-appends.sh` lost nothing in 90 runs of its story. `mappings::zeros_that_the_kernel_puts_beyond_an_old_end_are_no_store` was written with the fix, and plays the trace.
**Cost.** A store of zeros into bytes that were appended since the page's last write-back is not saved, if it comes in the moment before the kernel drops that page.
**Review.** Run: zeros were stored on purpose into bytes that the same node or another had just added, by append or `pwrite`, with the page clean or dirty (64 cases). Then a mapping cleared part of each
record while three nodes appended (270 records). No store and no record was lost. The moment that the cost names was not hit. It [was later, and is mended](../kernel.md#a-store-into-bytes-that-have-just-been-appended).
