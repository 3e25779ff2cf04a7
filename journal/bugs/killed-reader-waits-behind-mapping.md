# A reader could not be killed while a mapping of its file waited for a silent node
Status: fixed

**How it showed.** In the review of [killed-reader-waits-for-silent-node](killed-reader-waits-for-silent-node.md). A block was damaged on two nodes, and the third was down. One program waited for it
through a mapping, and `cat` then read the file. Both were killed, and `cat` was still there 15 s later. Of six programs that waited side by side in different calls, four stayed, in the kernel's `folio_wait_bit_common`.
**Cause.** The kernel reads ahead for the mapping, and keeps those pages locked until the node answers. No signal reaches such a request, even when its program is gone. The `open` had the kernel drop the file's pages, and so waited for them.
**Fix.** A read for the cache that has waited 3 s is given up once its thread is dead (`Nature::Paging` in `fs/src/fuse/calls.rs`). And an `open` that will drop the pages first waits for such reads in the node, where a signal can end it.
**Test.** `tests/defects/nodes/killed-reader-waits-behind-mapping.sh` and `killed-reader-waits-behind-live-mapping.sh` failed before, and pass now.
**Cost.** None known.
**What is left.** [killed-writer-waits-behind-mapping](killed-writer-waits-behind-mapping.md).
**Review.** Only the change was read, and nothing was run. No flaw was found.
**Review.** Run once with `sendfile` as the reader, and `SIGTERM` for it while the viewer lived. Both ended.
