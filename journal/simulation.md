# Simulation: what it found, and whether it can fail

## The problem

The rules are short, but the replica is not: it keeps indexes, redoes only what changed, and freezes objects in drafts.
Each of those is a way to show something that undoing and redoing everything would not. `docs/simulator.md` says what
the simulator does. This is the record of building it.

## Choices

- **The reference has its own rule table.** Calling the production rules would have been 150 lines shorter, but then a
  wrong rule is wrong on both sides. "The later of two moves wins" breaks no promise; only a second table notices it.
- **The ledger of saves follows bytes, not ids.** If the rules lose track of a version, a checker that uses their ids
  loses it too. The price is that it says less about bytes which are saved twice.
- **Any list of steps is a valid history**, and steps name paths. So shrinking is just dropping steps: histories of up to
  200 steps mostly came down to under 15, and a failure's own text is its regression test.
- **Each seed leaves out many kinds of step.** With one mix for all seeds, 1,000 of them skipped 8 moves for a cycle, and
  none for a cycle through a deleted directory. One seed in six now does little but move directories.

## Runs

On 32 cores that were shared and busy (load 45 to 220), so the times say little. A seed costs about 56 ms of CPU.

| Seeds | Failed | Note |
|---|---|---|
| 300 | 35 | first contact |
| 2,000 | 49 | |
| 4,000 | 100 | the same build again, by mistake |
| 4,000 | 82 | |
| 3,000 | 0 | |
| 3,000 | 1 | more cycles and broken exchanges |
| 25,000 | 20 | |
| 8,000 | 0 | after two failed test runs, with the new `SameFile` check |
| 40,000 | 11 | |
| 2,500 | 9 | the new `LateBytes` check |
| 3,000 | 3 | |
| 30,000 | 9 | |
| 100,000 | 1 | seeds 0 to 99,999, in 475 s |

That is 224,800 runs and 320 failures. In the last failure, seed 53966, a stale
editor's rename takes the place of its own copy while another process at the site has that copy open. That process's
next save then overwrites the editor's, where POSIX would send it nowhere.

In seeds 0 to 2,999, the committed order was decided by each rule so many times: move skipped: cycle through a deleted
directory 21; move skipped: cycle 70; dropped 187; write revives 491; delete keeps a directory that is not empty 725;
move in place keeps a deleted directory 837; delete keeps an edited file 876; move revives 926; move already done 1,003;
create revives deleted parents 1,059; delete keeps a moved thing 1,171; move skipped: moved elsewhere 1,209; move pins a
copy 1,605; delete already done 1,904; set attributes 2,114; write follows its version to a fork 2,586; write forks
3,209; move 7,122; delete 9,080; write 9,240; stored 11,054; create 27,292.

## Runs after saves came to claim their names

That change ([claims.md](claims.md)) and the fixes that followed it brought new failures, nearly all in drafts.

| Seeds | Failed | Cause |
|---|---|---|
| 748 | 1 | The digest left out whose name a copy bears |
| 100,000 | 12 | A stale editor moved aside a file that was still open (9), or published it half-written; a draft's version id passed to another inode; one was the checker's, which took a held state from a file that it had merged with |
| 55,000 | 3 | One of those again; a restored draft kept an id that the lost future had committed; a missing event |
| 1,321 | 1 | Our first try at holding back less than a whole object |
| about 95,000 | 1 | A draft kept an id of the previous origin |
| 40,000, and a third stretch that never ended | 1 | Replay walked round a cycle for ever; see below |
| **100,000**: seeds 0 to 99,999, at 6ad4680 | **0** | |

The runs marked 100,000 with 12 failures and about 95,000 never ended either, and nor did one more, which died without a word. We
put that down to a busy machine three times. It was one seed between 40,000 and 59,999: a directory that was folded alone walked
through ancestors that were themselves half-way through replay ([replay.md](replay.md)).
Now a seed that runs for two minutes fails with its history, and a walk that meets a cycle stops the replica. We never learnt which
seed it was, so we wrote the history by hand: `a_move_is_not_redone_through_directories_that_are_half_way_through_replay`. It fails
without the fix.

A review also found that the check of a site's own saves excused too much. Made stricter, it showed a save out of sight behind a
name that waited for a fork. That is fixed.

## Seed 31892: a copy that looks needless, and is not

Bytes that had been overwritten were still shown at the end, and the check excused them because two versions held them. Shrunk,
it is this. Two sites save the same bytes to one file, so its two forks show as one. A site that sees both saves again, which writes
to each. A site that has seen only its own fork renames it, and the two part. Both now hold the second save, under two names;
somebody overwrites one, and the other stays.

That is the rule for merged things, the same that lets two "New folder"s part again. Whoever overwrote the one could see the other
under its own name, and left it. So the rules stand, and the case has a named test. The excuse was too wide, though: it passed any
bytes that were in two versions. `check/superseded.rs` now follows versions as well. All that showed as a file when it was
overwritten must be gone at the end, whatever its bytes.

## Runs while replay was rebuilt

Half of the seeds now rehearse their replays in slices, and handles say what they last showed. Those changes, and others, gave the
seeds new histories. None of the failures was in replay itself. Each that is fixed has a history under `crates/sim/tests/histories/`.

| Seeds | Failed | Cause |
|---|---|---|
| 49,000 | 2 | Both the POSIX check's. The run ended when we paused it, and every seed under way passed its time limit |
| 19,600 | 4 | **A save through an old handle overwrote an unseen save from its own site**; a site's own file came back to a name that a draft had vacated; two were the checkers' |
| 45,000 | 3 | Putting a dropped file back changed its inode number; two were the checkers', about merging directories |
| 0 to about 22,000 | 2 | A site that had lost its disks hid a save of its own until it was fetched again, in two ways |
| 21,000 to about 75,000, just before dcf59bb | 3 | The digest left out whether a file is a pinned copy. Two were the checkers', which lost track of a merged file's other inode number |
| 25,000 to 100,000, at a54f36d | 1 | The POSIX check's: it missed that a held draft had been sealed with no entry |
| 0 to about 20,000, at 4def4d6 | 1 | After a second restore, a site hid a save of its own until it found the bytes again |
| **0 to 100,000, at 3a3c647** | **0** | 12,805,066 steps, and no rule's count at zero |

Somebody who had not written them read the last three changes to the checks. Two were looser than they needed to be, and were tightened before the last run.

## Bugs in the tree and the replica

Each has a history under `crates/sim/tests/histories/`, or a named test.

1. An honest batch was refused for ever, if an earlier commit in it moved a version to a fork.
2. A site's own save vanished until it was fetched again, when another site renamed it over a file.
3. `mkdir` gave `EEXIST` for a free name, and `rmdir` gave `ENOTEMPTY` for an empty directory. The call sealed a draft
   first, which let another site's change through, and then undid that by failing.
4. A version that a full disk had dropped stayed incoming for ever, if the site that revived it had since forked.
5. A conflict copy in a draft changed its name when sealed, or when it was a backup and its old name was refilled.
6. A draft that was bound to fork was not reported as masking.
7. A save by replacement made a new file, if another user had just removed a fork of the same one.
8. A save through an old handle revived a directory, and changed the inode number of the one that it merged with.
9. Merged directories parted with no event, when both left in one batch.
10. A stale editor's save renamed a bystander: a copy of its own copy.
11. A new file stayed held for ever, because its caller got the number of an older, equal file.
12. A member that understated its timestamp could make two sites show different trees for ever. The fuzzer found this.
13. After a stale editor's save, other sites showed no file under the name until its bytes landed. **The simulator missed
    this**, because the reference agreed with the replica: both followed the definition. The checker on real fleets
    found it, and `LateBytes` was added then.

## Failures that were the checkers' fault

Many of the failed seeds. The checkers did not know that a rename over a file deletes the file that it came
from, that a stale editor can bring back a version which it has just moved aside, that equal bytes merge, that a revived
directory takes its name back, or that a restored disk loses what it never sent. Each was taught the case.

Two are narrower than first written (a third was, until the bug that it excused was fixed: `drafts.md`). `LateBytes`
leaves out conflict names. Equal trees need equal digests only when the logs are equal.

## Breaking each rule on purpose

`scripts/break-rules`, at e2f96fb. **All 109 breaks were caught.** It tries the kept histories first, and then 3,000 seeds. It prints what caught each break.
The reference nearly always objects before the end of a history, so this trial says little about the checks that run only then, `check/superseded.rs` among them.

Two runs before it missed five between them. Four need a timing that few seeds have, and now have histories written by hand. The fifth, "resolving does not save
what it keeps", broke no promise that the simulator knew: the ledger counted a save only if there was a call. It now counts what a resolution keeps.

## Fuzzing

libFuzzer, 4 processes, two minutes for each target, on the same busy machine.

| Target | Inputs | Edges | Failures |
|---|---|---|---|
| any bytes, as a message, command or entries | 3,113,344 | 10,750 | 0 |
| well-formed entries from a member that lies | 23,899 | 9,363 | 0 |

The second is slow, because each accepted input runs two sites to convergence, and it was still finding new edges when it
stopped. Bug 12 came from the seeded form of it that `make test` runs, before this run.

## Since resolving, takeovers and forgetting

This is how things stood before there was [one way back](rejoining.md), which has the later figures.

The generator now also resolves conflicts, changes the primary and forgets history, so a seed number no longer gives the history that it did. **100,000 seeds have not passed since.**
Some 40,000 at f8ab21d gave 38 failures, and the runs were stopped before all had been shrunk.

Of those, 24 were an early `committed`, and my own doing. To keep a held-back version from turning tentative (the checker's seed 9540), I had trusted the place that it was shown
at. But a save that turns out to be a fork is shown at a place that it never had. Two guesses at telling those apart passed 3,000 seeds and were wrong. 54f9e07 records which
places were committed when the holding back began, and the 21 of those seeds that we ran again pass, 11903 among them.

The seven that needed a resolution are [fixed](resolving.md#what-i-got-wrong). Every other one that was shrunk needs one of the new steps. Those from 40543 on are from some 7,000 more seeds, at 54f9e07.

| Needs | Seeds | Breaks |
|---|---|---|
| A takeover | 16657, 29950, 45850; 46990 | `Convergence`; `NeverEarly` |
| Forgetting, and a restore | 15851; 18077, 46649; 7565 | `Posix`; `Protocol`; `Terminates` |
| Not shrunk; all three forget | 13634; 13415, 43022 | `Posix`; `NoSupersededSave` |

## A held-back version, for the last time

Whether a version that is held back at an old place counts as committed there had three answers: a list made when the holding back began, and two
guesses about pins. The list went stale when commits were taken back. Now the committed state itself has each file's last few places, with the newest
version that it had at each, and the list and the guesses are gone. The reference was made stricter in the same way: it asks whether that very version had the place.

## Wide runs after saves ceased to pin, and old files came to move

Those changes ([claims.md](claims.md#a-save-no-longer-pins), [identity.md](identity.md)) rewrote most of the local calls. Several builds were run, each on new seeds, and every failure was shrunk. Those that
need a takeover or forgetting are not counted here as faults.

| Seeds | Failed | |
|---|---|---|
| about 130,000 | about 1 in 600 | Mostly one mistake in the new check of moves |
| 55,000 | 41 | |
| 209,000 | 63 | Seven of them only slow: fleets of 11 to 17 sites with many forks of one file, which now take some 10 s |
| 88,000 | 20 | With locks in the seeds. All but two needed a lock, a journal's name or forgetting. |

The faults in the tree, each now a kept history or a story:

- **A save was not shown.** A lost version that was put back behind a draft kept its inode number, which the draft's save had too.
- **A node would have stopped.** A draft's version that had left its name kept an id of the previous origin.
- A file that was moved and pinned in one draft was logged as one pin, and became a copy of the name that it had left.
- Exchanging a file with its own copy logged nothing for the copy, so a concurrent delete emptied the name.
- An editor's own copy had merged with an ordinary file, which was then replaced.
- Another site's save was taken for an import, and came between the steps of a save.
- Two sites listed different places for one skipped move of merged forks.
- About ten more changed a name, an attribute or an inode number when they should not have, or took a save for a move. Most needed merged files.

A dozen were the checks'. None was mended by leaving a kind of step out.

## The last thirteen

A campaign of 100,000 seeds from 1700000000 left 13 failures, and some older ones were still open. Eight of the 13 had a lock. Each fault below has a kept history.

| Seeds, less 1700000000 | Cause | Cure |
|---|---|---|
| 82798 | **A panic.** A file had left one name in two members of a merged directory, and was put back twice. Our guess, an object with no branch, was wrong. | It is listed once |
| 5775, 8291, 27323, 56211 | Under a lock a draft keeps its rank, and did not count as masking for that. So sealing it renamed a copy unasked. | It keeps it only at a contested name, and then masks |
| 52187 | A file was frozen with the timestamps of its draft, and parted from one that had been saved with it | It takes those that sealing gave it |
| 53143 | A held save lost its claim when its draft was sealed | It claims when it is sealed itself |
| 50951, 86447 | A `-wal` that was renamed over its locked database did not wait to be refilled | Only a removed one does not |
| 82574 | A stale editor's save revived a file in a private directory, which could not be moved out | It is a new file |
| 45733 | The check's: sealing gives an open file another version, and it had only moved | |
| 14180, 47284 | The check's: it compared tenures, and now asks whether the restore took the key | |

New seeds then found these. Some came from a private copy of the generator that was biased towards locks, open files and contested names. That was hardly
better than plain seeds for the number of failures, but it reached merges under a lock, which they seldom do.

- **Old bytes were published over another site's save.** An open file had merged with an equal one, and its next save gave both the same "last public content".
- **A private save could be read** by a user who had earlier saved the file on a forgotten version ([private-work.md](private-work.md#what-is-left)).
- **`committed` came too early**, twice after a change of primary: of a deleted version that a move revived, and of the version before one that was lost.
- A move of a forgotten fork revived its deleted sibling.
- Merged files parted under a lock, and the name went to the other one ([locks](locks-and-other-sites.md#a-directory-at-a-locked-name)).
- Resolving was refused for as long as a lock lasted, because a frozen change came through between its calls.
- Four smaller ones changed or removed a copy's name, or let a waiting log through unannounced.

Four more were the checks'. Three older excuses were narrowed: a fork needs a disaster, bytes are handed on only at a cold start, and a handle's
version may be unknown only if the fleet forgets or it was never logged. That brought no failure.

| Build | Seeds | About | Failed |
|---|---|---|---|
| e06eb23 | from 1800000000 | 12,000 | 1 |
| 42a206b | biased | 22,000 | 1 |
| a8e1796 | from 1810000000 | 5,000 | 0 |
| several, while locked names were rebuilt | biased | 64,000 | 14, some the same |
| just before 13009d2 | from 1820000000 | 10,000 | 1 |
| 9d28e53 | from 1830000000 | 24,000 | 3 |
| just before e9f38fe | biased | 16,000 | 1 |
| 9d28e53, with one rule broken that played no part | from 3000 | 11,700 | 1 |
| **851a6ae** | from 1840000000 | 32,000 | **0** |

We looked for a way to make seeds cheaper, at 7 a second on a core. The profile is flat. Decoding records is the largest part at 37%, and a cache would have to copy them instead, so we left it.

## After the bugs were mended

No new seeds had been run while some three hundred bugs were fixed. The first ones then failed about once in 1,500. These are consecutive seeds from 1900000000, on builds that had
the fixes so far. From 1,000,000 on, seeds also stall nodes and retire living sites. Those steps begin in the third row. Several builds were rebased before they landed, so they are not named.

| Seeds, less 1900000000 | Failed | Hawser's faults | The checks' faults |
|---|---|---|---|
| 0 to 7,249, at 9e4d292 | 5 | [29](bugs/forgotten-in-one-batch-hides-own-save.md), [1136](bugs/dropped-draft-stays-on-show.md) | 1995, 5290, 6737 |
| to 12,249 | 2 | | 10035, 11584 |
| to 18,749 | 6 | 13647, from the fix for 1136; [13775](bugs/slow-editor-brings-back-wrong-side.md) | 12812; three in the new check of stalls |
| to 26,499 | 4 | [22258 and 24441](bugs/stand-in-takes-vacated-name.md), [25992](bugs/idle-call-renames-held-back-file.md) | 21716 |
| to 33,999 | 5 | [26560](bugs/old-handle-overwrites-open-successor.md), [32248 and 32487](bugs/own-save-hidden-by-fork-or-draft.md), [28116](bugs/renamed-draft-hides-its-first-sealing.md) | 33912 |
| to 51,499 | 3 | [35209](bugs/restored-site-overrules-unseen-keep.md) | 39796, 49136 |
| to 71,499 | 5 | 57285, like 13775; [70777](bugs/adoption-hides-file-that-became-a-backup.md) | 52129, 54204, 62724 |
| to 94,999, on four builds | **0** | | |
| to 99,749, at 6cb753f | 2 | [96694](bugs/displaced-open-file-is-published-early.md) | [99700](bugs/simulator-misjudges-shortened-copy.md) |
| to 105,749, at 55f24b5 | 2 | [101722](bugs/unseen-delete-misnames-and-hides-copy.md); 105128, like 96694 | |

Seeds from 5,000,000 found [one more way to hide a save](bugs/own-save-hidden-by-fork-or-draft.md) and [a hold that never ended](bugs/parted-file-stays-held.md). Of 8,200 from a private generator that was biased
towards busy backups and slow, stale editors, [one failed](bugs/old-handle-overwrites-unread-equal-version.md). Most of the checks' faults were rules that Hawser had gained and they had not.

`scripts/break-rules` had eight stale patterns. At 9e4d292 it then caught 112 of 113 breaks. The last, a stale editor's revival in a private directory, now has a history written by hand, which catches it.
At 7a03291 **all 113 were caught**.

## From seed 2000000000

Consecutive seeds, on builds that had the fixes so far. Three were changed or rebased before they landed, and are not named.

| Seeds, less 2000000000 | Build | Failed | |
|---|---|---|---|
| 0 to 19,999 | db4aeda | 3 | [8844](bugs/backup-of-edited-version-hides-file.md), [13401](bugs/old-handle-lets-new-file-age.md), [18752](bugs/displaced-open-file-is-published-early.md) |
| to 23,749 | 2c9ff48 | 1 | [21134](bugs/resolve-does-not-keep-withheld-version.md) |
| to 51,999 | two others | 0 | |
| to 63,999 | 7c21d8c | 1 | 61927, the check's |
| to 70,499 | 02826dd | 2 | [65061](bugs/unseen-copy-takes-another-copys-name.md); [65452](bugs/one-site-makes-needless-copy.md), open |
| to 78,749 | another | 0 | |
| to 92,749 | 865177e4 | 1 | [81200](bugs/stale-save-becomes-the-copy.md), open |
| 200 each from 100,000, 101,000 and so on to 104,000 | a5555b88 | 0 | |

Seeds 2100000798 and 8829003249 failed in other runs, and were the checks' ([test-changes.md](test-changes.md)).

**Changing the kept histories finds more, and sooner.** A private program took one at random, and put in, swapped or dropped up to six steps. Some 177,000 of those found
[a lost lock on a name](bugs/merge-gives-locked-name-to-changed-file.md), [an overwritten save](bugs/old-handle-overwrites-finished-successor.md), [an early `committed`](bugs/restored-primary-forgets-older-fallback.md),
and most of what is open. Many failures were repeats, and those were sorted by their first lines alone.

## After restored sites began to take their repeats back

Of 3,400 seeds with backups, restores and early sealing patched in as every sixth fault, four failed. Of 4,500 plain new ones, two did. All failed before those changes too. One was the check's mistake, below.

| History | Cause | Remedy |
|---|---|---|
| 7000742 | A state transfer landed an empty version only if it was the newest, so one that stood in for a missing version never showed | It lands the older ones too |
| 7001439 | A repeat was deleted while the file that had taken its bytes was incoming | It waits, as a draft does |
| 1099700000320 | An original was absorbed because its adopted twin had been moved, and its author had neither | A plain move is repeated on it |
| 1099710000414, 661 | Bytes were reused only from entries with several operations, and a draft's part can be a lone delete | Every delete counts |
| `a-deposed-primarys-two-words-…` | A deposed primary's words on two versions came in one batch. Taking back the second left no fallback, as the first did not show yet, so the heir never fetched that. Mending it in the later survey did nothing | The primary announces the older version that it holds in any case |

## Open

- **A million seeds have not been run**, and a hundred thousand have not passed on one build. Of the last 93,750, on nine builds, 8 failed, and two of those still do. So a campaign must be expected to fail.
- `NoHalfWritten` knows a state by its bytes and time. Two sites' first calls can make empty files at the same time, and it then takes one for the other. One history did, with many restores patched in.
- Seeds 5761911, 5250035, 4025431, 4025947, 924051 and 4221983 failed once and pass now. Nobody kept their histories, and a seed's steps change with the code, so that proves nothing.
- By reading only: if an heir opens its epoch while it holds a reviving move as tentative, the move and its correction may be committed in different batches. 5,500 random histories aimed at that found nothing.
- The limit of two minutes is on the wall clock. One history of seed 5004534, with 15 sites and very many forks of one file, takes 48 s of a core, and passed the limit on a busy machine.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

### What happens in a seed

Two to twenty sites, a handful of names, and 40 to 200 steps. Users make, move, swap and remove files, directories and
links, set attributes, settle conflicts, keep files open, edit from stale versions, and save in the ways of ten programs, interrupted
anywhere. Links break half-way, go deaf in one direction and repeat messages. Bytes come late, and only from a site that
has them. Nodes die, leaders change, sites restart or are restored from old disks, disks fill, clocks are wrong by up to
a century, and in some seeds the primary hears nothing until the end. In half of them a site may redo only one to three
operations in a command, so that its replays are cut into many parts and rehearsed in slices, with calls and faults in between.

In every fourth seed programs lock files, and one of the names is that of a database's log.

In two seeds of five the primary also hands over or calls that off, sites take over at any moment, the primary is restored or destroyed, and sites
are retired. In one of three, drawn independently, the fleet keeps nothing that it need not. Sites acknowledge, the primary truncates, and sites are restored
from backups that are older than the log, take over from there, work on files that have been forgotten, and adopt a state by a transfer that may break anywhere.

From seed 1,000,000 on, nodes stall between the steps of a save in one seed of four. In one of six, sites are retired that work on, and trade with those that have not heard.

To settle, all files are closed, the links that are up are healed, and more are added so that they form a tree. Most sites then reach the primary only through others.
The administrator retires what has been destroyed, and takes over, at any site, only if the primary has lost its disks.

### What is not checked

- The reference has no drafts. A site with drafts is compared after sealing them on a copy of its rows, and that copy
  must look like the site itself unless a draft is masking another site's change.
- When a call seals all or part of a masking draft, its reply is checked against POSIX and its tree only against the reference.
- So is a change of rights to a folder of two owners, which may part it.
- A file that was renamed to a backup's name just before a cold start goes on as a new file. Like one that is renamed over another, it need not show for `OwnSaves` while newer bytes travel.
- A file that a save has displaced, or that went empty with its node, may come back through an old handle under a new number.
- While a site adopts a state in slices, its tree is that of no log. It is compared with the reference, and its log with the archive,
  only after the last slice. A site that is restored while the fleet forgets need not show its earlier saves until the fleet settles.
- Digests cover the order in which things arrived. Equal trees are required to have equal digests only once the logs are
  equal too.
- Every site has joined before the first call. A retired site is never told so, and is destroyed when the fleet settles. The authority is never replaced.
- Once a primary has been restored or replaced by force, `OneOrder` allows a second order, made by a site that takes itself for the primary,
  until the fleet settles.
- A site has one backup, so two orders are never both truncated. `tests/all/rejoining.rs` has that case.
- Raft, disks, the network and FUSE are outside it. `tools/e2e` covers those.
