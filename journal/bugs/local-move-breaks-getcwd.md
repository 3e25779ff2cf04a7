# `getcwd` can fail after a move on the program's own node
Status: fixed

**How it showed.** The tester of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md) moved a working directory while another program kept asking for its old path. After 1 to 7 moves in 40, `getcwd` failed until the new path was looked up.
**Cause.** The kernel checks a cached name without a lock. A thread that took the entry before the rename, and hears `ENOENT` after it, drops the entry at its new place. This is inferred from the kernel's rules and from the cure, and was not traced.
**Fix.** After such an answer the node looks the new path up (`fs/src/fuse/vacated.rs`). Answering with the old directory was rejected: that lookup cannot be told from one that began after the rename.
At first each answer started a task of its own. Their lookups met vacated names too, and `racing-moves-confuse-the-kernel` hung with 1,053 threads in each node. Now one task makes them all.
**Test.** `tests/defects/nodes/local-move-breaks-getcwd.sh` failed before, and passes.
**Cost.** `getcwd` can still fail in the moment between the two lookups. Each thread that asks for the old name within 2 s causes a few lookups.
