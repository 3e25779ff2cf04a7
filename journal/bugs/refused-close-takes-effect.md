# A save took effect although its `close` had failed
Status: fixed

**How it showed.** In a campaign of the promise checker, a file had the bytes of a save whose `close` had returned `ENOSPC`.
**Cause.** The release that follows a close tried the save again, and so could the node's own timer. Either succeeded if room had come meanwhile.
A save also reported `ENOSPC` if it had to send its bytes to the neighbours again after it had taken effect, and they were full.
**Fix.** After a refused close the release saves nothing, nor does the timer unless the program writes again or is seen to have the file open still. Pages of a mapping and
a database's writes are still kept. A save that has taken effect waits for room instead of failing.
**Test.** `full_disk::a_close_that_was_refused_is_not_saved_by_the_release` in `crates/e2e`.
**Cost.** None known.
**Review.** Run on three full disks with a patch, an append, a rewrite and a duplicate that stayed open. Each was refused, and 25 s after room came, and after a stop, the files had their old lengths.
