# One ask that needed the bucket stopped all that a link sent
Status: fixed

**How it showed.** While the office's bucket was down, a vessel asked for old files. New files on the office's disk did not reach it either.
**Cause.** One thread answers a link's asks in turn, and its store waited for the bucket.
**Fix.** That store does not wait. The blob counts as lacking, and the asker tries again later.
**Test.** `tests/defects/bytes/bucket-outage-stops-all-outgoing.sh` failed before and passes now.
**Cost.** After an outage the old files come at the asker's next try, and not at once. `history --cat` at another site fails during the outage, where it waited.
