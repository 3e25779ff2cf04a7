# Moving five cures to level 6

The cures for [commits](commits-and-credits.md), [databases' logs](database-logs.md), [halves](halves.md), [rights](rights.md) and the kernel's caches were written while level 5 could still grow.
Then a7fbd9a3 was released as 0.3.0, without them. So all that they add had to move to a new level, and 0.3.0 had to be able to work beside them at level 5.

## Options

| Option | Why, or why not |
|---|---|
| Start again from 0.3.0, and redo only the bugs of rank 1 | It drops parity and some twenty fixes that had passed a whole run |
| Call them level 5 | A node of 0.3.0 would meet operations that it cannot decode |
| **Change the eight constants, and compare the two schemas for whatever no constant guards** | Chosen |

## What the constants missed

| What | Found by | Mend |
|---|---|---|
| The cure for set-id bits had changed what `SetAccess` and `Entrust` do | Reading the rules' diff. [A tester](bugs/two-releases-give-a-file-different-modes.md) then showed it | A mark in the operation |
| `Blocker::Lock` was stored at any level | The schemas. [A tester](bugs/lock-in-unit-stops-node-of-last-release.md) then showed it | A level |
| The clock's file had new fields at any level, so 0.3.0 would have forgotten its steps | The schemas | They are left out below level 6. No test shows it |
| A match on level 4 *exactly* left level 5 with no notes on logs: a loss | [A tester](bugs/upgraded-site-writes-copied-log-into-anothers-database.md) | `>=` |
| Marked files that 0.3.0 had made were no longer closed | [A tester](bugs/chmod-misses-marked-file-of-last-release.md) | `close_share` |
| An old row had a new meaning, for a file that a silent node has just closed | A tester, by reading | A level. No test shows it |
| The Samba module's protocol is 2 | [A tester](bugs/installing-the-release-shuts-out-samba-clients.md) | None. It is an upgrade step, and an open bug |

**The wrong guess** was that the schemas would show all. They show new bytes, and not old bytes with a new meaning, nor code that was deleted because the level made it needless.
The tester found those by playing 95 of 0.3.0's own stories on fleets that had been upgraded and not raised. The simulator has no seeds at level 5, and never raises a level.

`tests/kept/56-level-5` has a fleet, a backup, a seed and two bundles that 0.3.0 wrote. `fleet-upgrades-from-a7fbd9a3` takes a working fleet forward, back, and to level 6.

## What was less safe than 0.3.0

A tester of the clients found eight regressions in the cure for halves, two of them losses: the stories in `tests/defects/desks`. They were mended and not undone, since the bugs that the cure ends are losses too.

Of the testers' scripts for a7fbd9a3, two already held, both for streams that an overwrite strips. `rotten-old-version-keeps-node-from-being-replaced` held only because parity mended its one sector, and now harms more.
`power-cut-gives-inode-number-to-another-file` showed in one play of five.

## The reference

It had taken a site's word for two waits, within bounds.

- **Withdrawals** it now works out from the logs that a site has had (`tools/sim/src/reference/withdrawals.rs`). One fixed seed disagreed at first, and the reference was wrong: it let a vessel's `Dropped` give up the primary's bytes.
- **Locks** have no single right answer. Whether a site goes on waiting for a locked file that has been renamed depends on when it last looked. To make that exact, every rename would have to wake all entries that wait for locks.
  So the reference now demands the wait wherever a lock is plainly in the way, and takes the site's word only for waiting more. Three of 3,000 new seeds then failed. Two were the reference's fault, for a mark that came after the entry. [The third](bugs/simulated-rare-seeds-break-checks.md) is open.
