# A site said `committed` of a version that the primary did not yet show
Status: open

**How it showed.** Twice. First in [the checker's](../promise-checker.md#the-last-check) seed 3100000038 at c42eb283, which broke `NoEarlyCommit`. The primary was a vessel, back from a cut 13 s before, and the retention was 0 s.
An office said `committed` of another office's version. A second later the primary still showed one that was 27 s older. It showed the right one within 6 s.
Then in [the audit's](../audit.md#the-last-check) `--services --seed 5036`, which broke P14. There too a vessel had become the primary, and the retention was 0 s. Its disk was full for a moment, and it was restarted.
It went on showing an older version for at least 13 s after an office had said `committed`.
**Cause.** Not traced. The primary may have had the bytes, and held the entry behind earlier ones whose bytes were late. The record cannot tell that from its lacking them.
**Test.** None.
