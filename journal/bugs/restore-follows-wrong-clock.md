# A wrong clock made `restore` choose an older file of that name
Status: fixed

**How it showed.** A vessel that was a day slow deleted a report, and an earlier one came back.

**Cause.** Deletes were ordered by their deleters' clocks.

**Fix.** Deletes were already ordered by the log when this was looked at. The line before which a directory's files stay deleted was still a
time, and is now a place in the log; the remover's clock only measures the pauses. `--since` must go by clocks, since a site does not record
when it heard of a delete. It now counts a delete as no earlier than the file's last save.

**Test.** `tests/defects/fleet/restore-follows-wrong-clock.sh` held before this change, and still does.
`a_removal_reaches_back_to_the_last_long_pause_even_if_the_clock_was_set_back`.

**Cost.** None known. What it left is [fixed too](restore-since-misses-slow-clocks-delete.md).
**Review.** Run with a clock ten days fast and ten days slow, whose site made the earlier deletes and the restore, for a file and for a directory. The last holders came back, and an earlier delete stayed.
