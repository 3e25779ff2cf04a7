# A delete joined the first save under a name, so `restore` brought back an older file
Status: fixed

**How it showed.** Seed 1800000002 of [the last campaign](../promise-checker.md#the-last-campaign) broke `RestoresWork`. A slow save made a temporary file and renamed it to a
name that was free. The file was deleted 2.5 s later. The record of that run was not kept, so the cause comes from reading.

**Cause.** The temporary file had reached the log, so the rename waited 2 s for the temporary name to be refilled. The drafts' clock counts little of a stall. The delete
joined that draft, and the log heard only that a temporary file had gone. A save over an existing file [had been mended](../stopwatch.md) in this respect.

**Fix.** A new file that takes a free name is a finished save too, and waits 250 ms, which the clock counts of any stall (`tree/src/local/namespace.rs`).

**Test.** `stalls::so_is_the_first_save_under_a_name_although_its_temporary_file_has_reached_the_log`, in the simulator, passes. It was written with the fix.

**Cost.** None known.
**Review.** An independent review read the change and found no fault. It ran no variants.
