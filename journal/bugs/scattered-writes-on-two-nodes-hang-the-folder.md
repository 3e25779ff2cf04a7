# Scattered writes beside another node's save hung the folder
Status: fixed

**How it showed.** A solver updated 100,000 values in a file, while another node saved one. Its `fsync` took 18 to 25 s, and `ls -l` of the folder hung for that long. A tester found it at a7fbd9a3.
**Cause.** `covers_later_save` read both versions once for each staged range, unpacking a chunk each time, while it held the file's state.
**Fix.** Ranges that were written over the same version, with gaps of up to 64 KiB, share reads of 1 MiB. On two crowded cores the longest `ls -l` went from 6.9 s to 0.13 s, and the `fsync` from 13 s to 7 s, in one run each.
**Test.** The unit test in `fs/src/open/overlaps.rs` counts the spans to read, and `overlaps::among_scattered_writes_only_a_save_of_their_own_bytes_leaves_a_copy` checks the verdict. `tools/bench/stalls/scattered-writes-on-two-nodes-hang-the-folder.sh` times it.
**Cost.** A gap that cannot be read now counts as changed, which may add a copy. The state is still held meanwhile, for as long as it takes to read the written part of the file twice.
