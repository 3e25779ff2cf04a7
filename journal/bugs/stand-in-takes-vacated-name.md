# Another site's temporary file could take a name between the steps of a save
Status: fixed

**How it showed.** Seeds 1900022258 and 1900024441 of the simulator. A program had deleted a file in order to make it anew, and found the name taken.
**Cause.** A deleted file stands in for a backup whose bytes are on their way, under that one's name if it is free. A name that a draft had vacated passed for free.
**Fix.** It does not (`is_free`, `tree/src/frozen.rs`).
**Test.** `a-temporary-file-stands-in-at-a-vacated-name.ron` and `a-deleted-file-stands-in-for-its-heir-at-a-vacated-name.ron` failed before, and pass.
**Cost.** None known.
