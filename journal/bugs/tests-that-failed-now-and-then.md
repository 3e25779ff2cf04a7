# The promise checker's short seeds failed now and then, and kept every fix from landing
Status: open

**How it showed.** CI refused two submissions, for three tests. We ran each again and again with its own options, on 11 cores of a busy machine. A row counts single seeds, and
the test needs three to pass. One fleet on those cores makes about as many saves as each does in CI; two are half starved.

| Test | Build | Fleets at once | Runs | Failed |
|---|---|---|---|---|
| `short_seeds_keep_every_promise` | 3fed3e1, before | 2 | 20 | 8 |
| | with the first five fixes below | 1 or 2 | 12 | 0 |
| | from 99f92a5 until a7dc0d1 | 1 or 2 | 10 | 10 |
| | from 0aa846c to 24854f9 | 1 or 2 | 10 | 1 |
| `random_calls_at_three_sites_upset_nothing` | 3fed3e1 | beside those | 30 | 0 |
| | later builds, to 24854f9 | | 35 | 0 |
| `poison::a_save_that_cannot_be_sealed_stays_readable_and_holds_no_other_up` | 9ed18ff | | 30 | 0 |

So the short seeds have **not** passed 30 times in a row, and of the last two runs of `make test`, at 4231ed3 and a33d562, they passed in the first and failed in the second.

**Cause.** There were many.

| Broke | Runs | Cause |
|---|---|---|
| `WholeVersions`, as in CI | 1 | [`command > file` published an empty file](redirect-publishes-empty-file.md) |
| `NoLostSave` | 2 | [The checker ignored a `close`](checker-ignored-close-after-refused-fsync.md) |
| A panic | 1 | Probably [a flipped bit in the journal](flipped-bit-in-journal-changes-tree.md) |
| `NodesRecover` | 1 | [A killed node never died](killed-node-never-dies.md) |
| `NoNeedlessConflict` | 1 | [A restored site repeated a rename](restored-rename-to-backup-leaves-record.md) |
| `NoNeedlessConflict` | 10 | 99f92a5 kept an editor's own patched version as a copy; a7dc0d1 mended that |
| `NoWaiting` | 4, two of them among those ten | [SQLite's retries](sqlite-retries-outlast-their-timeout.md), on shared cores |
| `FreshReads` | 1 | [A refused save put back too old a version](broken-rewrite-undoes-earlier-save.md) |
| `ValidTree` | the same run | Narrowed; see below |

The other two tests seem to have been mended by 11c8d10, going by its code: the kind of a conflict no longer changes when a fork is forgotten (`tree/src/view/findings.rs`),
and [a cold start leaves a stuck draft alone](../poison-commands.md). We never saw either fail.

**Fix.** See the links. At db3f671 three things remained.

- **A version in `Recovered/` after a busy backup**, once in some twenty runs of seed 1. A site settled a conflict 1.3 s before its backup, which saves the kept version again. It then
  deleted that version, and the fleet forgot the file, since that seed sets the retention to nothing. After the restore the version was in `Recovered/`. The settling was still a
  draft in the backup, and was sealed a second time. Nothing was lost. [A `resolve` is now sealed at once](resolve-lingers-into-backup.md), but [any other save in a backup's drafts](busy-backup-recovers-forgotten-file.md) can do the same.
- **The limit of 10 s needs the cores.** With a fleet to itself on 11 cores, the longest wait of a run was 35 to 59 % of its limit. With two or three fleets there it sometimes passed the limit. Each run now counts that figure.
  Much of that was probably [a stall of yielding threads](yielding-threads-stall-node.md), which was found last.

- **A needless copy of a database after a busy backup.** Seed 1 broke `NoNeedlessConflict` in two of its four runs from 287b613 to a33d562, with an `edit-edit` copy of
  `own/terne/books/wal/rows.db`, which only the restored site writes. Its backup comes 0.3 s after its disks were full. It is not traced. Four slower runs at d4c99df did not show it,
  so [the wait for the index](sqlite-gives-up-on-the-index-too-soon.md) or [the end of yielding](yielding-threads-stall-node.md) may have brought it out.

Of [the last campaign](../promise-checker.md#the-last-campaign), seeds [2](delete-joins-first-save.md) and [14](full-disk-during-flush-stalls-node.md) are mended, and 99f92a5 stops a release from saving what its
`close` was refused, as in 35. Seeds 40 and 41 are **not traced**: their records were not kept, and in one more run each 40 passed, and 41 broke only `NoWaiting`, on shared cores.

**Since db3f671** [the first](busy-backup-recovers-forgotten-file.md) and [the third](busy-backup-copies-open-database.md) of those are fixed, and so is [seed 41](losing-rivals-word-takes-commit-back.md).
This stays open until the short seeds have passed 30 times in a row.

The whole suite was then run
again and again on a busy machine. Each failure was traced:

| Test | Failed before | After | Cause |
|---|---|---|---|
| Short seed 3, `NoLostSave` | once | | Another site's version had merged with an equal one, and a stale editor replaced it |
| Short seed 2, `NoRefusal` | 1 of 2 | | [The checker's record](checker-forgot-that-a-lost-node-was-killed.md) |
| `merge-parts-locked-database-from-its-log.sh` | 5 of 20 | 0 of 14 | [Lost commits](database-regains-its-name-without-its-log.md) |
| `removing-a-silent-node-drops-only-copy.sh` | 3 of 20 | 0 of 14 | [A file that no node had](removed-learner-leaves-unreadable-file.md) |
| `mapping-undoes-appends.sh` | 7 of 84 | 0 of 90 | [Lost records](mapping-undoes-appends.md) |
| `save-repeated-after-failed-sync-is-lost.sh` | nearly always | 0 of 36 | [A node that did not start](bad-sector-stops-node.md) |
| `full-disk-during-flush-stalls-node.sh` | always | 0 of 4 | [A fix's side effect](renames-crawl-on-a-full-disk.md) |
| `changing-nodes-under-load-loses-saves.sh` | once | 0 of 38 | The machine's disk was nearly full. Nodes keep no history unless about an eighth of their disk is free |
| `databases::programs_on_two_nodes_take_turns_…` | 1 of 3 | | [Too short a wait](third-node-gives-up-its-turn.md) |

**Since 9e4d292.** At that commit the fuzz test and the poison test each passed 30 times in a row, on a machine at a load of over 100. The short seeds did not:

| Build | Cores | Runs of all three seeds | Failed | Cause |
|---|---|---|---|---|
| 9e4d292 | three fleets on ten | 4 | 3 | `NoWaiting` in all three, always in SQLite, where one commit took seconds. One also broke `WholeVersions`: [half a new file](stop-calls-half-a-file-finished.md) |
| 0249ae4 | one fleet on ten | 4 | 0 | |
| 3486736 | 32, at a load of 200 | 1 | 1 | `NoWaiting`, by under a second: three writers of one database |
| near 4e62ad4 | 22, at a load of 300, with limits three times as long | 1 | 1 | `NodesRecover`: a recovered node's first read took all of the 5 s in which its client is to save. It ended with a sweep of a nearly full disk. **Not traced further** |
| 55f24b5 | 32, at a load of 100 | 1 | 1 | `NoLostSave`: [a copy had lost its name](resolve-deletes-copy-that-lost-its-name.md) |
| with that fix | 32, beside the reproductions | 4 | 0 | |

At a load of 200 `databases::programs_on_two_nodes_take_turns_…` failed once more, with turns of some 4 s each, before [a longer wait](long-first-turn-uses-up-the-wait.md). The simulator's `thousands_of_seeds`
failed twice at such loads: once at its limit of 120 s for a seed, and once with a message that was not kept.

**Since db4aeda.** The checker's whole test program ran 22 times, on 32 cores at a load of 60 to 400, most with a raised priority. The fuzz test passed all 22. The short seeds failed 7:

| Build | Runs | Failed | Cause |
|---|---|---|---|
| db4aeda | 11 | 3 | `NoWaiting` in SQLite in all three. One also broke `RestoresWork`: [an older file came back](restore-across-a-restart-brings-older-file.md) |
| 7c21d8c | 1 | 1 | `WholeVersions`: [the checker was wrong](checker-did-not-know-a-stopped-patch.md) |
| 514569a | 7 | 1 | `NoLostSave`: [an edit went to the backup's name](broken-save-after-another-takes-edit-along.md) |
| 5a84137 | 1 | 0 | |
| 584e3fb, e3e669a | 2 | 2 | `NoWaiting` in SQLite, by under 2 s, as it [gave up behind other nodes' turns](sqlite-gives-up-behind-long-turn.md) |

Those waits have not been seen on a machine that ran nothing else. The test of random calls on all nodes [failed about once in twenty](racing-moves-confuse-the-kernel.md) at such loads.

**Since 56a9070.** At a load of 115 to 185 the short seeds failed 5 of 5 runs, all by `NoWaiting` alone, and mostly in SQLite. The fuzz test passed in those five, and the poison test 29 of 29.
The series was ended early, since it measured the machine and not CI. At a load of over 300 the simulator's seed 842 passed its limit of 120 s once; it takes 20 s, as it did before.

**At d8672704** the short seeds passed on an idle machine, and one of 1,860 tests failed: `recover-refuses-stuck-site`, whose lab vanished in mid-story, with its nodes' directories. 17 more runs held.
Three times before, beside other stories, a node had died for no cause, once by SIGKILL from nobody known. There are 32,768 process ids, threads included, and stories side by side use them up fast, while several
scripts kill programs that may have ended long before. We take that for the cause, but have not caught it in the act. `kill` in `lib.sh` now signals only the script's own processes.

**Since 8b3f7955** four were traced: [the checker's logs](checker-took-three-logs-for-one-file.md), [a late release](late-release-hides-own-save.md), [slow unwinding](unwinding-work-is-stopped-under-load.md) and [swept parts](neighbours-sweep-shared-parts.md).
`content::an_edit_crosses_as_a_delta_however_it_is_saved` once moved 454 KB, and is **not traced**. It then passed 39 runs, some on one starved core and some on tight disks.
A guess is that the sender gave up the earlier version in mid-transfer, since that machine's disk was nearly full.
It has since passed 22 more, most of them seven at a time on one or two cores, at 21 to 40 KB. Deltas made in haste are not the cause: for the same edits they come to 21 KB. The excess is about four whole chunks.

**Test.** The three tests keep their limits, timing, workloads and seeds. When one fails, its last lines name the broken promises and their calls, and `scripts/run-tests` repeats them at its end.

**Cost.** See the links.

## A vessel with a narrow uplink relays

`hubs::a_near_vessel_with_a_narrow_uplink_relays_nothing_once_it_has_been_measured` failed about once in four runs on starved cores. In the one run whose logs were read, the vessel measured its 1 Mbit/s
as 388 and 466 kbit/s, did twice as well, dropped the limit, and passed for an untried office. A sender that is still backed up now raises its limit instead. That the rate of failures has fallen is not shown.
In the same run offices took themselves for slow, for seconds at a time, probably because the vessel's choked uplink held back its acknowledgements.
It went on failing, 4 times in 16. [The journal on hubs](../hubs.md#whose-link-is-it) has the other causes, and their mending.

## A restore takes an old log for its database's

The story of three databases that were saved after their logs failed in one of three whole runs: an old log came back beside a database that had replaced its own, which then showed 1 of 21 rows.
By the code, the two deletes must have been dated at most 2 s apart, though they were made over 4 s apart. A delete is dated when it is sealed, which can be 2 s late.
They must now be dated within a second, and otherwise the log is left out and named. That only narrowed the window. A draft that only deletes now keeps the time of its last call, and its entry has that date.
`delete-is-dated-late` tests it.

## Forks with large attributes cost too much

`each-large-fork-adds-work` failed in one of three whole runs: a save took 164 ms of processor time, against a limit of 150. The limit follows a plain save's cost, and most runs came within a tenth of it.
Half of the time went to copying each fork's attributes out of the store at every reading of the record. The last 128 long parts are now shared. The script is unchanged.

## `recover` takes a dead node for alive

`a_lost_majority_is_recovered_by_command` failed once: with both neighbours killed, the survivor said that the site had a working majority. It listens for 2.2 s, and counts whoever has answered in the last 2.
By the code, an answer must have arrived after its sender's death, as one does that TCP sends again once a cut has healed. No log shows it. The plan now waits until each node has answered a question asked since, or is down.

In the same run a restore in the console waited for ever. Its log shows why: the machine's disk was over 95% full, and the node had given up the deleted files.

## Since 46573afe

Repeats ran on four to six cores of a machine at a load of 40 to 110.

| Test | Cause | Since |
|---|---|---|
| `locks::a_version_rename_or_delete_stays_incoming_…` | The test. An idle fleet never drops the commits that only acknowledge others, and a late sample asked for those. It now keeps saving | Only in whole runs |
| Short seed 3, `WholeVersions` | The checker. A save whose node dies in its `close` can take effect after the error, between two reads of one reader: 4 of 4 tries at will, and 0 of 2 without the kill | Only in whole runs |
| Short seed 1, `CommitIsFinal` | **Not traced.** [The product had four ways to do that](locked-version-becomes-tentative-again.md), since mended | Not seen again |
| Short seed 1, `NoNeedlessConflict` | Since 767a67ac a neighbour's save that is under way outlives a delete. The checker demanded that it keep nothing | Only in whole runs |
| Simulator seed 1000138 | Fixes changed its history. The tree kept an unseen version, and the check wanted two copies of it. The shrunk history fails at 46573afe too | It replays exactly |
| `racing-moves-confuse-the-kernel` | [Loans](../loans.md), which are gone. Two lost races in a row can still give `ESTALE` | 20 of 20 |
| `freshness::saves_after_link_up_…_third_site` | Two ways to the back of the queue, both mended in 46573afe, and now with unit tests | 13 of 13 |
| `each-large-fork-adds-work` | Mended in 46573afe, as above | 20 of 20 |
| `roots-deletes-wedge-full-node`, `recover-refuses-stuck-site` | Never shown at will. A lab now also outlives a failed `accept` and a lack of threads | 20 of 20 each |
| `wait-at-primarys-twin-strands-save` | Two crossing dials closed each other's link beside twins (24fbe871) | 20 of 20 |
| `each-large-fork-slows-site` | Each command decoded the record three times for each fork. [Fixed](each-large-fork-slows-site.md). |
| `suites::fsx_passes_100_000_operations` | Killed at its time limit, once, at a load of over 100. Since 767a67ac an `fsync` had waited 0.5 s for the release of a handle that its own process still had mapped, which made the run a third longer. It now waits only for other programs | Only in whole runs |

A failed story now keeps its logs, labs share one budget of fanotify groups, and stories take ports in turn. `settle` still sleeps before it waits for sealing, and stories have no process namespace of their own.

[A reader's `SIGBUS`](database-reader-dies-of-sigbus.md) failed two whole runs of four, and is fixed.
[A file that was late](mended-sectors-file-is-late.md) failed `bad-sector-stops-node` in one, and is open. That story waits up to 30 s for the name, and for nothing else, as an independent review asked.

## Since 582031db

A whole run at 16dee58c met a load of 300 to 650, and was stopped in the fleet tests, before their messages had been printed.

| Test | Cause |
|---|---|
| Short seed 1, `NoWaiting` | Two calls of SQLite took 10 and 12 s |
| Short seed 2, "a client's call has not returned" | Every call had returned. Three clients were still in a row of up to 40 commits, which does not look at the clock, when the fleet was taken down |
| 17 seeds of the simulator, `Terminates` | The limit of 120 s |
| `editors::an_editor_that_reloads_makes_no_conflict` | Probably [another thread's new file](other-threads-file-turns-reload-into-conflict.md), which is fixed |
| `databases::commits_that_a_full_site_cannot_save_yet_…` | Probably [a slow transaction](slow-transaction-is-refused-on-full-site.md), which is fixed |

In the next whole run, the simulator's seed 1754 passed its limit of 120 s. Looking for deleted files decoded a record once for each pair of its forks, and the simulator has done so at every step since dfa62a6f.
The record is now read once for each fork. Alone, the seed took 55 s before, and 11 s after.

## Since 2057609f

| Whole run | Result |
|---|---|
| a5242c37 | `silent-name-server-stops-site` could not be tried, by a regression that is mended |
| e64ff6b5 | All 2,505 passed |
| cc4b0f14, on a quiet machine | Three failed, and are now known failures: [a race in a restore](private-work-is-not-moved-out.md), and [two listings through NFS](nfs-listing-of-busy-folder-fails.md) |

The short seeds and the fleet tests passed in all three. The new stories were played about three to nine times each, and not twenty.

## Since 58dd9710

A whole run at 58dd9710 failed by [a slow transaction on a full site](slow-transaction-is-refused-on-full-site.md).

In the next, `open-log-lost-on-clean-stop` could not be tried: its node stopped cleanly 0.2 s after its restart, which is when the script signals its logger.
The first stop ends that logger, so we infer that its process id had gone to the new node. `kill` in `lib.sh` spares only other scripts' processes.
The script now signals only a job that still runs. That was not shown at will, and other scripts were not searched for the same mistake.
