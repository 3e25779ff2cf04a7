# A transaction that was tried again after a rollback took quadratic work
Status: fixed

**Found by** a tester of the fix of [pause-drops-commits-of-new-sqlite](pause-drops-commits-of-new-sqlite.md), which had caused it. No release has it.
**How it showed.** In WAL mode, inserting 4 MB, rolling back and inserting the same rows again took 54 s, where it had taken 1 s.
**Cause.** The second try writes the same frames, so the old ones after each write still pass their checksums. Each write followed them all in search of a commit.
**Fix.** The file remembers that run of frames, until a write puts a commit into it or touches its end.
**Test.** `a_transaction_that_is_tried_again_reads_each_frame_only_a_few_times` in `crates/fs/src/sqlite/wal.rs`, which counts reads.
**Cost.** A second try still reads the old frames. With 18 MB it took 8.4 s against 3.0 s before either change, in one run each on a loaded machine, and with a build for tests against a release.
