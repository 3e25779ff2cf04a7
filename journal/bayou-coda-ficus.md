# What we took from Bayou, Coda and Ficus

We worked from summaries, lecture notes and manuals more than from the full papers, so this records our reading of them
and not a survey. Nothing here was measured on those systems.

## Bayou

**Taken.** The whole frame: writes apply at once as tentative, logs are traded in pairs and in order, one primary
numbers the commits, and a replica shows the commits followed by the tentative writes. Because logs travel in order, a
commit number and one counter for each origin say exactly what a peer has, so reconnecting never compares trees. A write
carries what its author saw.

**Changed.**

- Bayou rolls back and redoes all tentative writes when an earlier one arrives. That is too slow for 200,000 of them.
  We keep it as the simulator's reference and replay by object ([replay.md](replay.md)).
- Its writes carry their own merge code. Ours are a fixed handful of operations with one table of rules, so that a peer
  can send us nothing to run, and a user can be told what will happen.
- Its replica is one machine, and its log holds the data. Our replica is a Raft group, and the log names bytes by hash,
  so that a 3 GB file does not hold up a rename. The idea of notices apart from bodies is PRACTI's; unlike there, a read
  never waits for a body.
- It trusts every replica. We sign hash chains, because a vessel relays for others.

## Coda

**Taken.** One way of working whether connected or not, which Coda's maintainers came to after years of having two.
Reintegration in bounded batches. Cancelling operations that undo each other, but only while nobody else has seen them:
those are our drafts ([drafts.md](drafts.md)). Not shipping a file that is open.

**Left.** In Coda a conflicted file cannot be opened until someone repairs it. A crew at sea cannot wait for that. Coda
also ages its log for minutes so that more of it cancels; we hold a draft for at most 2 seconds, for freshness, and save
the bytes another way, by never fetching a version that has been superseded.

## Ficus

**Taken.** A delete removes only the versions that its author saw. Directories merge by themselves. Two files with one
name both survive. A deletion may be forgotten only when every replica is known to have it, never by age.

**Left.** A version vector on each file: with one agreed order, the id of the version seen is enough, and costs less at
30 million files. The orphanage for files that were edited and deleted: people do not look there, so we put the file
back where it was.

## From later work

Kleppmann and others showed that a tree stays a tree if moves are put in one order and a move that would close a cycle
is skipped. We do that, but only directories' moves pay for it, and each skipped move leaves a record.
