# One user's conflict copies of a file stalled everybody's saves
Status: fixed

**How it showed.** A user saved through 130 old handles on one file, and another's save waited for over 10 s.

**Cause.** Each save worked out the names of all the copies once for each copy, and decoded the file's whole record for each name.

**Fix.** It came with 11c8d10. A claim no longer goes through the copies' names, and `View::things` reads each record once (`tree/src/view/names.rs`).

**Test.** `tests/defects/access/many-copies-stall-site.sh` was written to fail at 0e48e28. It passed in four runs of four since.

**Cost.** None known. A save still takes longer the more copies its name has, and their number has no bound.
**Review.** Run once with a `fchmod`, a listing and a `stat` of every copy after each save. None of the other user's 84 saves waited 10 s.
