# A database's log names its version

## The problem

SQLite pairs a database with its log by name, and conflicts move names. It writes whichever log it finds into whichever database.
Level 4 repaired a parted pair at SQLite's first lock (`reunite`), and only while the conflict copy was shown. So a log went into another site's version after an `rm` or `mv` of the copy,
after an import, or in a folder that `cp` or `backup restore` had taken out. And the history never got a log.

## The design

From level 5 (`Level::LOGS_NAME_VERSIONS`):

| Part | Where |
|---|---|
| A log has a note: a hash of its own bytes, those of the versions that it may go into, and whether SQLite wrote it for the first. A write to the log voids it | `tree/src/shown/log_note.rs` |
| A note is made at a close, a rename or an import, when a killed program's journal is left alone, and before a delete on a full disk. Only a file with SQLite's magic gets one | `site/src/logs.rs` |
| The log's name is derived from where its version is shown. One whose version has gone is listed as a conflict, and cannot be chosen | `tree/src/view/logs.rs` |
| Before a call, a log whose name would change by the way is pinned, with its database. Or its note gains the bytes that the call puts beside it | `tree/src/local/logs.rs` |
| `resolve` does to a log what it does to its side | `tree/src/local/resolution.rs` |
| `restore` brings a deleted database's own log along, and goes by a note before it goes by times | `node/src/restore/choice.rs` |
| SQLite is busy where it would misjudge a log | `fs/src/sqlite/copied.rs` |

There is no new operation: notes are attributes, and pins are moves. A database and its logs are a [unit](arrivals.md), so a note reaches other sites no later than the bytes that it names.
A note of level 4 is still read, but can only say whose a log is, and never that it is nobody's.

The simulator's `reference/logs.rs` derives the same names from the definition. Its POSIX model does not see notes, as no program does, and lets a call move a log only if it makes its note, or displaces its database.

## Which write commits

A commit that SQLite does not sync is saved at the write that completes it. 0.3.0 knew that write by its place in SQLite 3.40's order, a commit frame's header and then its page. Later releases write the page first.

| Option | Outcome |
|---|---|
| Know both orders | The next change of habit loses commits again |
| Keep a running checksum from the last commit | Other processes commit, restart the log and roll back, and a long transaction writes frames again. Each would have to reset it |
| After each write, follow the checksums on from the frames that it touched, starting from the sum that the frame before has stored | Taken |

A transaction's last write touches one of its frames, and all from there to its commit frame are sound by then. So no commit is missed. A commit frame that is sound before its predecessors only costs a save.
A frame is summed only if it commits, or the next has the log's salt. `pause-drops-commits-written-in-any-order` cuts up and shuffles real logs. Before the fix it lost the commits of every log that was too young for the save after 20 s.
SQLite 3.55.0 itself, tried by hand with a transaction that spilled, lost its last commit before the fix and none after it. 3.53.4 lost none either way. The cost in time has not been measured on a quiet machine.

The first version kept no memory at all, on the guess that frames ahead of a write never pass their checksums. [They do after a rollback](bugs/repeated-transaction-takes-quadratic-work.md), so a file now remembers one run of frames that leads to no commit.
Skipping writes that change no byte would have been simpler, but would not save a commit that is tried again after its save has failed.

## Options

None was measured. These are the reasons.

| Option | Why not |
|---|---|
| Repair at the first lock, in more cases | Whatever is not SQLite still takes a wrong pair away |
| Move the log for good when a conflict parts it | The copy's name is derived and can change, which parts them again. And each site's move would race with a person's choice |
| Pin at every call near a database | A query of the other side makes and removes a log. Its pin would beat a concurrent `resolve --keep both` |
| Tell what SQLite has made from a version by its author | A site's own rival version has the same author. So the note lists bytes: the first, and the last seven |
| Make notes in the tree | It cannot read bytes, so `travel-journal` would follow the conflicts of `travel` |
| Derive names below level 5 too | A node of 0.2 may lead the site, and would find another file by a name than its caller did |
| Keep `reunite` for level 4 | It would be a second mechanism, for the time of an upgrade only. So both sides are busy there, until `resolve` or the level ends that. **That is a wait where 0.2 had none.** 0ec16ca0 has the code |
| Always keep the log in the history, and delete most of `removal.rs` | **The study asked for this, and it is not done.** `database-loses-commits-with-its-log` demands the commits in the database itself, after its log alone was deleted. And whoever takes only the database from the history would lack commits that they get today. So the log is still copied in where there is room |
| Never let a journal leave whose super-journal is outside the tree | Its database would stay frozen against other sites, and `hawser wait` would hang, until somebody opened it here |
| Roll that journal back | The transaction may have been committed in the main database |

## What SQLite does

Checked against its source.

- `wal.c`: the checkpoint's lock is byte 121 of the index. A checkpoint reports corruption if the index's page count exceeds the database's size, the log's and 64 KiB. That is the false "malformed".
- `pager.c`: a journal that names a super-journal which is not there is not played back.

## Wrong guesses

- That a log belongs to what lies beside it when it is closed. Another site's commit can take the name between the two copies, and is sure to if it arrives while the database is being written.
  So a new log went to this site's own side of the conflict, unless that had one.
- That any such side will do. A log that was copied first then went into an old conflict copy, and replaced its rows (`log-joins-an-earlier-conflict-copy`).
- That a side which was copied in within ten minutes will do. A log of the other side, copied first or alone, replaced its rows too (`log-joins-a-conflict-copy-that-was-just-copied-in`).
  Both cases make the same calls, and the headers prove nothing: a log's salts are not in its database, and two sides can have one change counter.
  Such a log's note now names no version, so it is a listed copy until somebody moves it. The timer only adds that copy. Level 4 cannot say so, and makes no note, as in 0.2.
- That a note was all that a journal needed when it is left alone. It then spared the other side, but a reader elsewhere took its own half transaction for committed.
- That pins and notes can be worked out together. A copy's log wants the copy's name only once it is pinned, so SQLite lost it in the midst of its recovery. A story and a seed both showed that.
- That a full disk keeps a deleted log. It gives up what its author deletes, and `restore` then says so. The story has a colleague delete it.

## Bugs that it ends

Each story showed its defect on 7bc59718.

| Bug | Cure | Story |
|---|---|---|
| A copied or imported log goes into another version, also in a folder that is copied out or restored from a backup | The derived name | `copied-log-outlives-its-deleted-conflict-copy`, `log-shows-only-beside-its-version` |
| The same, if the database loses its name before the log is copied | The note names no version, and the log is listed | `database-loses-its-name-before-its-log-is-copied` |
| A journal whose super-journal is outside the tree undoes another site's commit | It gets a note before its hold ends | `journal-that-is-left-alone-undoes-another-sites-commit` |
| Another site takes that journal's transaction for committed | The database is busy there | `other-site-reads-half-of-attached-transaction` |
| A database that is deleted on a full disk lacks commits | The history gets both files | `full-disks-database-is-restored-without-commits` |
| The same, while its node is silent | The delete waits until that node has lost its locks. It fails with `EBUSY` after a minute | `silent-nodes-database-is-restored-without-commits` |
| A rename or `chmod` drops the commits of a deleted log | Ask whether the file was saved since, and not for its change time | `renamed-database-loses-commits-with-its-log` |
| An outdated connection's checkpoint says "malformed" | It is refused the checkpoint's lock | `outdated-connection-calls-database-malformed` |
| A node that dies while it removes a journal has sent a transaction that it rolls back | A journal that was written here goes first, and the database is let go afterwards | `dying-node-sends-transaction-that-it-rolls-back` |

## What the simulator found

Of 2,400 seeds from 2^55, 33 failed on the first version. Each cause has a history in `tools/sim/tests/histories`.

| Fault | Cure |
|---|---|
| A locked log lost its name when another site's database came | A lock on a log with a note freezes its database too |
| A void note came to life when the log got its old bytes again | That call removes it |
| A log beside its database outranked a stale editor's claim | It is pinned as a conflict copy. Ranking claims first would let an emptied log part a pair |
| Rivals changed places when a note was made, or a pinned copy was replaced. A new log merged with one that was kept away | They are pinned first |
| A log was not beside its copy, because one that was kept away wanted that name | Only a file that has the name is in the way |
| Three checks took a log that follows its database for a fault | [They were wrong](test-changes.md#databases-logs) |
| [A restored site went back](bugs/restored-draft-goes-while-its-entry-is-held.md), with no log involved | See there |

[Two kinds are open](bugs/simulated-log-beside-derived-name-is-misjudged.md).

## What a tester tried

Real SQLite, in both modes: pairs that were put in by `cp` in either order, `rsync`, `tar` and `mv`, against another site's commit, delete, rename, or move of the folder.
Then the copy was moved back, swapped, copied, written, held open, or queried at both sites during a cut. Pairs were restored with their folder and with `--since`, and deleted on a full disk.
That found the old conflict copy above, and [a rename that parts a pair](bugs/renamed-database-leaves-its-log-behind.md), which is open.

## What it does not do

- `restore` of one database brings only a log that SQLite wrote for it here. One that was copied in comes back with its folder, or by name.
- If only the log is deleted on a full disk, and its program is killed, the commits are in the history and not in the database.

The rest is by reading.

- A log that is copied in *before* its database names the old version until the new one is closed. If that takes over a second, another site can show the two together, as the author did.
- A query of the *copy* at a cut-off site pins it, which can skip a concurrent `resolve --keep both`. That leaves a record of the move.
- Two sites that extend one note at once keep only one of the results.
- A journal that is left alone makes its database busy only at other sites, and only for SQLite. Another machine of its own site, or a copy of the two files, does not find the super-journal either, as on any share.
- `.hawser/past` shows logs as before. A log that is renamed only because directories merge gets no new change time.
- Each call, and each change of a file whose size is a multiple of 512, looks two more names up. That has not been measured.
