# On a tight disk, a new gateway fetched a large file from its start
Status: fixed

**How it showed.** `content::a_transfer_resumes_after_a_cut_and_after_the_death_of_either_gateway` moved 69 MiB for a file of 48. Load was blamed, wrongly: the followers' logs
had sweeps of 14 MB in mid-transfer. On a disk of 16 GiB with 3.3 free it failed four times of four, with 79 to 83 MiB.
**Cause.** The gateway shared a list when that arrived, which is before it is stored, so none was sent. Once a list is stored the gateway pins it, and not its chunks.
A neighbour that is short of room lets go of what the sender no longer pins, and had no list to keep those chunks by.
**Fix.** Lists are shared when they are stored, and sent after the chunks. The top is not: a node that holds a whole file reads all of it before it vouches for it.
It is still only an effort. A tight neighbour keeps a part for two minutes, and one that has missed a chunk refuses the lists above it.
**Test.** `bytes::shared_parts_outlast_a_neighbours_sweep_while_their_file_is_coming` in `crates/site`. The fleet test passed four times of four on that disk.
**Cost.** One more message to each neighbour for a round that finishes a list. It was not measured.
