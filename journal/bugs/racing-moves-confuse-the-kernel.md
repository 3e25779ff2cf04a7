# When nodes race to move the same directories, a call gets `ESTALE`, or one node lists a directory as empty
Status: tried and failed

**How it showed.** In `reference::random_calls_on_all_nodes_at_once_fail_only_as_they_could_on_a_local_disk`, on a machine at a load of 40 to 500. After it had failed once in `make test`, it was run again and again:

| Build | Runs | A directory was empty on one node | `ESTALE` |
|---|---|---|---|
| db4aeda | 33 | 1 | 0 |
| 584e3fb | 36 | 0 | 2 |
| e3e669a | 32 | 2 | 1 |
| 98c6da9, since undone | 78 | 1 | 3 |

**Cause.** Not traced. The sites' digests were equal each time, so probably `fs/src/fuse/node_ids.rs` loses track of where the kernel has a directory, or of whether it takes it for removed. The two symptoms may have different causes.
**What was tried.** [One such race](rename-kills-directory-that-has-moved.md) was reproduced and mended, which did not lower the rate. Nor did giving new ids to the directories that the node was just having the kernel move, so that was undone.
Not tried: to keep a directory's id from any lookup once a rename or removal may have touched it, and to log what the kernel was told when a listing fails.
**Test.** `tests/defects/nodes/racing-moves-confuse-the-kernel.sh`, which is expected to fail. Of six runs at once on a busy machine, four met `ESTALE`, one held, and one had not ended after 100 s, which was not looked into. None showed the empty directory.
The test of random calls is unchanged, and stays in `make test`.
**Cost.** None.
