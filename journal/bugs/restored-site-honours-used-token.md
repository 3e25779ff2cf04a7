# A restored site honoured a used token again
Status: fixed

**How it showed.** After the office was restored and had caught up, a token that a vessel had used earned that vessel's keys again.
**Cause.** Only the inviting site's own log recorded the use.
**Fix.** The use is an entry in the fleet's log, so it comes back with the rest. A primary that has just started waits for the sites within reach before it
honours a token. A restored site that can reach no other still cannot know, since it looks like any restart.
**Test.** `tests/defects/admitted/restored-site-honours-used-token.sh`. It showed the defect before, and holds now.
**Cost.** One log entry for each token, kept for good. A join just after the primary's start may wait some seconds. The data format and the wire version were raised.
**Review.** An independent review read the change and found no fault. It ran no variants.
