# A vessel did not fetch a small file that both of its linked offices had
Status: open

**How it showed.** Once, in the audit's `--hubs --seed 3000` at 367fc3fe, among five sites. Just after the faults one vessel saved a file four times in 5 s, last with 35 KB. Two minutes later every site had that version but the other vessel.
That one had the whole log, one incoming file, links to the primary and another office, no obstacle, and `transferring: false`. `hawser wait` timed out. The file came once the next finale had failed the offices in turn.
**Cause.** Not traced. The vessel had been restarted, and then paused for 7 s, and still showed a version from before that. Its links to the author and to the third office closed about a third of a second after the last save.
By reading only: a job for a superseded version holds its successor back, and `pass_over_standstills` freed no job of a slow site's backlog.
**Fix.** None was tried for this run. 278b8a51 came later, and mends a standstill behind a silent peer. Whether that is this one is not known.
[Previews](../previews.md) have gone since. They could change the key of a job's successor, but are sent only to a site that lacks thousands of entries, and nothing points to them here.
**Test.** None.
