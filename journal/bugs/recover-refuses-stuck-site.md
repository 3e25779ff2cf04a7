# `recover` refused a site that was stuck
Status: fixed

**How it showed.** Two survivors never elected a leader, and `recover` said that they had a working majority.
**Cause.** It counted nodes that were waiting for an entry which only the dead node had.
**Fix.** It counts only those that would vote for the best log within reach.
**Test.** `tests/defects/recovery/recover-refuses-stuck-site.sh`. It showed the defect before, and holds now.
**Cost.** None known.
