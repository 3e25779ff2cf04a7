# Root could stop a full node by deleting files with large attributes
Status: fixed

**How it showed.** An independent review ran [the story of the large attributes](deleting-attributes-wedges-node.md) as root. In one of two runs the node stopped applying its log.

**Cause.** Root got one such change through every 5 s, whatever the room. Once a flush has failed, changes wait in memory, and these filled the 8 MB that there are for that.

**Fix.** On a full disk, changes of files with large attributes fail with `ENOSPC` for everybody while over 2 MB of rows wait in memory (`Site::admit_rewrite`). Other files can still be deleted.

**Test.** `tests/defects/nodes/root-deleting-attributes-wedges-node.sh` failed before, and passes now. So does the first story, `wrong-answers/roots-deletes-wedge-full-node.sh`, in 26 of 26 runs.

**Cost.** In that state even root must first make room in some other way. Attributes that compress well [were missed](compressible-attributes-wedge-node.md).
**Review.** Run: the story that had stopped the node in five of eight runs held in six of six. So did one run with renames and deletes of files whose attributes compress well.

**Seen again,** once in some 50 runs at db188143, with no log kept. In about one run of eight a compaction meets the full disk, and rows then wait in memory. By the code, `admit_rewrite` has by then let through changes
for a quarter of the reserve, 12 MB on that disk, while only 6 MB of the room were left for them. The room is now 32 MB, and changes are still refused from 2 MB on. That cause is not proven, and on a disk
with a reserve of over 120 MB the admitted changes can still be more than the room.

**Back-pressure.** Two holes were left. Admission counted the disk and not the memory, and the refusal applied only while saves had no room at all, though the store needs twice its journal,
up to 128 MB, to recover. With a little room free, rows could gather without limit. Now, whenever under 256 MB are available, what waits in memory and what has been admitted in the last 5 s
are together kept within three quarters of the room, by uncompressed size. Calls wait for their turn, and are refused from 2 MB on. The one failure was never reproduced, so which hole it was is not known.

**A third hole.** A tester saw it again under load, in two of three runs, and kept the log. The store had recovered on its ballast, and the new generation's compaction filled the disk again.
The next commit then asked for room ahead of a journal that would never be written, was refused, and stopped the node before anybody saw that the database had stopped.
`Generation::claim_room` now lets such a commit go on into memory, and waits up to a second for a worker that has taken the last block to fail.
`a_commit_whose_room_a_failed_flush_has_taken_is_kept_in_memory` failed before, and has held 20 times. This is likely the failure that was never reproduced.
