# After a takeover, a site called old commits `tentative` for a while
Status: open

**How it showed.** Once, in [the checker's](../promise-checker.md#the-last-check) seed 3100000042 at c42eb283, which broke `CommitIsFinal` ten times.
A site that had heard of the takeover said `committed` of several versions, and `tentative` ten seconds later. Those that were printed had been saved over 45 s before the takeover. Its log shows that it had forked, and adopted another's state. Nothing was lost.
**Cause.** Not traced. P15 allows a takeover to take commits back, but the finer promise is that a site which has heard of it no longer does.
**Test.** None.
