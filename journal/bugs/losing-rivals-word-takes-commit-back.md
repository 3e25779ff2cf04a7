# After rival takeovers and a handover, a committed version was tentative again
Status: fixed

**How it showed.** In seed 1800000041 of [the checker's last campaign](../promise-checker.md#the-last-campaign), whose record was not kept. The stories below are reasoned from its summary.
**Cause.** A rival that lacks a file's bytes logs that they are missing. When it has lost, that entry is tentative again, and the winner commits it with a correction. But:

1. If the loser was named the heir meanwhile, its own tentative word made the file look unstored. So it accepted without fetching it, and as the primary took `committed` back.
2. A primary that was opening an epoch, as an heir or after a restart, committed such entries with no correction, and put them right only later.

The seed's `forked` alarm was a true one. The checker took the takeover for over while the loser was opening its links again, and so showed no fork.

**Fix.** A primary that commits another's word on bytes names its heir again, which voids an acceptance. And it corrects the word at once while it opens an epoch too, under an origin
of its own (`replica/src/writer.rs`). The checker waits until each site has a commit of the winner's.
**Test.** `a_losing_rival_that_is_named_the_heir_first_fetches_what_it_had_said_was_missing` and `a_losing_rivals_word_takes_no_commit_back_when_it_arrives_while_the_primary_is_starting`,
in the simulator, failed before and pass now. The seed itself had passed when it was run again, so it proves nothing.
**Cost.** A handover just after a takeover may take a round more. An opening that needs corrections leaves one more origin.
**Review.** An independent review read the change and found no fault. It ran no variants.
