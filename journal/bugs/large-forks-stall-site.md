# One user's copies of a file with large attributes stalled everybody's saves
Status: fixed

**How it showed.** It had been suspected. A user saved through 64 old handles on a file with 120 KB of extended attributes, and another's save of a few bytes took 49 to 53 s.
**Cause.** A file's record has all its forks, each with its attributes, and every call on it reads and writes the whole: here 8 MB, in about 0.7 s. All 64 calls were in the site log ahead of the next user's.
**Fix.** Calls on records of over 64 KiB enter the log one at a time from each user on each node (`LONG_RECORD_BYTES`), so any other waits for at most one of them from each. Nothing is refused.
**Test.** `tests/defects/access/large-forks-stall-site.sh` failed before and passes now. The slowest save took 2 s.
**Cost.** Each call first looks up the length of its records. Calls on long ones no longer share a sync.
**What is left.** One such call [still took longer](each-large-fork-slows-site.md) the more forks there are. A limit would not end that, since edits at two sites double the forks, and what other sites bring may not be refused. The attributes now have rows of their own.
**Review.** Broken by running it with a bystander whose own record is long: [large-forks-stall-large-attributes](large-forks-stall-large-attributes.md). Saves at the site that receives the forks were not timed.
