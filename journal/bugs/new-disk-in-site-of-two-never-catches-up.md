# A new disk in a site of two nodes waits for ever
Status: fixed

**Found by** an independent test.
**How it showed.** One node of two lost its disk, and joined again with an empty one, as the manual said. `invite` and `join` succeeded, and the site stood still.
**Cause.** A newcomer becomes a member only by a committed change, and one voter of two can commit nothing.
**Fix.** `invite` refuses there, and names `hawser recover`. Recovering unasked would be wrong if the other node were only cut off.
**Test.** `tests/defects/record/new-disk-in-site-of-two-never-catches-up.sh`.
