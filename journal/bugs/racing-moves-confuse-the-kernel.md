# When nodes race to move the same directories, a call gets `ESTALE`, or one node lists a directory as empty
Status: fixed

**How it showed.** In `reference::random_calls_on_all_nodes_at_once_fail_only_as_they_could_on_a_local_disk`, on a machine at a load of 40 to 500. After it had failed once in `make test`, it was run again and again:

| Build | Runs | A directory was empty on one node | `ESTALE` |
|---|---|---|---|
| db4aeda | 33 | 1 | 0 |
| 584e3fb | 36 | 0 | 2 |
| e3e669a | 32 | 2 | 1 |
| 98c6da9, since undone | 78 | 1 | 3 |

**Cause.** Found by reading the kernel's rules beside `fs/src/fuse/node_ids.rs`; which of these was behind which failure was not traced. The node guessed the kernel's state from the order of its answers.
- It took a `rename` or `rmdir` to act on the last answer that any thread had for the name. But other threads' lookups of a cached name take no lock, and their answers can come in any order. So it gave out ids that the kernel had killed, or had under another parent.
- While it was having the kernel move a directory, it went on giving that id out in the old parent, and then recorded the new one even if the id had been killed, or if its lookup had ended at another directory.
- A `rename` of a directory to its own name looks that up twice, and kills the second if it finds two.

`ESTALE` had [other causes](calls-fail-with-estale.md) too, which a log of the node's answers showed. `O_CREAT` met a symbolic link that had just taken the name (64 times in 46 runs, and twice running in one run),
and `chmod` a file that another site had just replaced or deleted (8 times). The node now follows the caller's own link if it stays in the directory, and says `ENOENT` of a name that is vacant.

**What was tried first.** [One such race](rename-kills-directory-that-has-moved.md) was reproduced and mended, which did not lower the rate. Nor did giving new ids to the directories that the node was just having the kernel move, so that was undone.
**Fix.** The kernel looks a call's names up in the calling thread, under its locks, so the node goes by that thread's answers. An id is under one parent, and given out only there; or it is being moved, and given to nobody else; or it is given up for good.
A move waits for lookups that the kernel may not yet have acted on (`fs/src/fuse/moves.rs`). Counting 50 ms from before the answer was sent did not do: a `mkdir` met `ESTALE` in 1 of 55 runs, probably for that reason.
See also [rename-kills-directory-moved-elsewhere](rename-kills-directory-moved-elsewhere.md).
**Test.** `tests/defects/nodes/racing-moves-confuse-the-kernel.sh`, `rename-to-itself-kills-directory.sh`, the unit tests in `node_ids.rs`, `whoever_loses_the_race_to_create_a_file_follows_its_own_link_within_the_directory` in `crates/fs/tests/fs`, and the test of random calls, which is unchanged.
After the fix the test of random calls passed 95 of 95 runs, on six builds, at loads of 38 to 360. The script met `ESTALE` once more, probably as a second try was known only by its target's parent. It is now known by its thread, and the script held 12 times of 12.
A call that loses two races running can still fail with `ESTALE`, as [the semantics](../../docs/semantics.md) say.
**Cost.** A node remembers up to 65,536 answers. If a thread has just looked a directory up and then only computes, `..` follows a move up to 2 s late, and other nodes' calls are slower meanwhile.
Threads outside the node's process namespace cannot be told apart, which [has a cost of its own](hidden-programs-rename-strands-bystander.md).
**Review.** By a tester, of the fix as it then was: Ran its script, 42 s of random moves, exchanges and rmdirs on two nodes with eight directories held open (held; the older build had one wrong `..`), and inversions, exchanges and case changes, also as the service. One regression, on a node in its own pid namespace (hidden-programs-rename-strands-bystander), and three older holes (dot-dot-stays-behind-in-merged-directory, busy-node-strands-program-in-moved-directory, local-move-breaks-getcwd).
**Review.** By a tester, of the fix as it then was: 30 s races on two nodes of mkdir, rename to itself, rename and rmdir, of O_CREAT against symlink (with O_NOFOLLOW), and of root's utime against new versions gave no ESTALE and lost no append. One regression: roots-chmod-by-handle-opens-another-file. The second-try logic of a280e8e was read, but not aimed at.

**It came back with [loans](../loans.md)**, and failed two of six whole runs of the tests, each time with `ESTALE` from a `mkdir`.
A log of every answer, with the race four times as long and no respite between loans, caught it in 2 of 4 runs. With the respite it was 0 of 4.
Both logs had the same cause. The node's own lookup was answered with the id to be moved, but the kernel had only been checking another id's entry, and dropped both.
While that lookup waited for the parent's lock, the keeper was lent the other id there. The lookup followed the loan and succeeded, and the node took the first id for moved.
The answers to a move now carry a time of their own, and the move counts only if the lookup ends with that time. The same race then met no `ESTALE` in 16 runs.
In two of those the larger tree could not be listed in the script's minute, at a load of 260.

My first guess was another race, which no log showed, and which is closed too: the node forgot a loan as soon as any thread was told otherwise, though a `rename` could still act on it.
The last three unit tests in `node_ids.rs` have these cases.
