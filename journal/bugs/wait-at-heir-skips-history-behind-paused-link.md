# After a handover, `wait` leaves out the history behind a paused link
Status: fixed

**Found by** an independent test of the core. With the heir's link paused, `wait --site OLD` exited 0 without the old primary's history.

**Cause, fix and cost** are those of [the same behind a third site](wait-at-heir-skips-history-behind-third-site.md). The wait names the rule, and goes on until it is lifted. Relayed blobs keep to the rules too.

**Test.** `tests/defects/core/wait-at-heir-skips-history-behind-paused-link.sh`, and `members/retiring-keeps-to-a-pause.sh`.
