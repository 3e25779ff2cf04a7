# What new testers found

At 56a9070 the audit mostly held, and 22 bugs were open. Four testers who had not written the code then had about an hour each, on real fleets. They were to read the code behind the promises and try the likeliest ways to break them.

| Part | Finds |
|---|---|
| The core | 6 |
| The mount, Samba and the users' commands | 19 |
| The operator's tools | 14 |
| The record of requests, against every promise | 2 |

Further testers had up to half an hour each to break the fixes. They found as many again, and a good part of those were caused by a fix. Each bug's file in [bugs](bugs) says who found it.
The finds had not begun to run out, so the open bugs are a lower bound.

Reading the code and then trying one story found far more than random load did. Three areas took a new special case at each try, and may need a simpler rule: telling a stale editor from its calls,
telling which handle Samba is closing, and telling whether a database's log belongs to it.

## Leads that nobody has followed

- A full disk alone makes the content index fail and reopen again and again.
- If `rows/N/keyspaces/*/current` is missing, the refused start seems to delete tables. For damaged metadata, the error advises `reset --log`, which by reading cannot help.
- A `reset` that is killed leaves its state in two directories. Resetting one node of two once left it waiting for over 50 s.
- Delivery skips other authors' bytes. Two copies of one node share a prefix in the bucket. A rescue leaves out devices and sockets without a word.
- A stale editor that saves only through a mapping once left no copy.
- An append from another node once let half a rewrite keep the name after a crash.
- Deleting a live database's log, and then the database, once left no table after a restore. `restore --version` of a deleted database does not look for a log beside it.
- A new primary forgets that a peer was ahead if its leader changes. Two copies of a site from a snapshot with memory would not be noticed.
- An unlock through a merged file's new number leaves the same process's lock through the old one.
- In 22 of 150 random stories of swaps and renumbering there was a needless copy, before these fixes too. They were not reduced.
- The console cannot restore a name that is not UTF-8. `F_OFD_GETLK` with `F_UNLCK` gives `EINVAL`. Samba cannot overwrite under another spelling in a directory of mode 0733.
- Not tried at all: `--windows-acls`, Samba on a full disk, the unit under systemd, and power loss under real programs.

## Since 0.3.0

Counts are of scripts, and classes are model-labelled. Testers of a7fbd9a3 had left 108 that judge no speed. 53 of them now hold: [all of rank 1](bugs-at-a7fbd9a3.md#the-order), and a few more.

| Testers | Of | Finds | Caused by a fix since 0.3.0 | Fixed | Open |
|---|---|---|---|---|---|
| Three, for half an hour to 50 minutes each | The core and a record of requests | 7 | 0 | 2 | 3 holes, 2 wrong answers |
| | The clients | 9 | 8 | 8 | 1 hole |
| | The tools and the upgrade | 6 | 5 | 4 | 1 wrong answer, 1 refusal |
| Three, of the fixes of rank 1 | Between sites | 2 | 0 | 2 | |
| | Backups, stores and mirrors | 2 | 1 | 1 | 1 loss |
| | The mount and Samba | 6 | 6 | 6 | |
| Two, of the mends of those | The mount and mirrors | 3 | 3, each a part of an old bug that came back | 1 | 1 loss, 1 wrong answer |
| | Between sites, and the import | 4 | 2 | 0 | 1 hole, 3 wrong answers |
| A whole run | | 1 | 0 | 1 | |

The finds have not begun to run out, and 25 of the 40 came from a fix. The last two mends, of [a second try](bugs/retry-that-rolls-back-empties-file-on-full-disk.md) and of [links](bugs/links-replace-each-other-without-end.md), were read by somebody else, and not tried.
The two regressions of closed backups stay, since they only close too much, and the bug that their fix ends was a leak.

The record of requests held for P1 to P3, P7 to P10, P13, P17, P18, P22, P27, P35, P49, P57, P67, P68 and P205 in four runs. A fifth has no verdict: its files, with that checker, were deleted by mistake in clearing a shared folder.
It judged no Samba, NFS, tool or upgrade.

### Leads

- A lock in a marked folder at the primary keeps committed files out of `backup restore`, without a word.
- A silent node's just-closed file is overtaken by later saves in its unit. A synced append to it stays at its site until a `hawser wait`.
- An attribute that is set through a file which another site has moved out of a closed folder is readable by others.
- Closing an idle second handle gives half a stream the name. A stream that is closed during a dropped overwrite replaces the old version's. A `NAME (unfinished)` stream outlives its stream's delete. All three were seen before the streams were mended.
- If the save of a dropped client's file fails, its staged DOS attributes may land on the old version. A copy on the server may count as a stream's read.
- After two crashes while cut off, an earlier save may pass for the finishing of a half, and remove an empty copy.
- `wait --site` at an office succeeded while that vessel still showed a locked shapefile's old parts.
- The `seed` of 0.3.0 panics on data of level 6, and its `backup prune` runs on such backups.
- Not tried: NFS, `--windows-acls`, Samba 4.22, streams on a full disk, mirrors and buckets across the upgrade, and a site of two releases under load.

## Of the work on speed

Seven testers had 10 to 30 minutes each, on an overloaded machine. Classes are model-labelled.

| Of | Finds | Caused by the change | Fixed | Open |
|---|---|---|---|---|
| Replay, and the work beneath it | 1 stall, with no script | 1 | 1 | |
| Budgets and bounded replay | 3 | 3 | 2, one by undoing its change | 1 cost in bytes |
| Rounds of locks, and mappings | 1 | 1 | 1 | |
| Kept reports, and superseded versions | 0 | | | |
| The fixes of losses | 4 | 4 | 3, one by undoing its change | 1 hole |
| The fixes of the checker's two failures | 3 | 3 | 3 | |
| The mends of all those | 4 | 3 | 3, by undoing that mend | 1 loss |

Two changes stay against their testers' advice. [A file that stays in a moved folder](bugs/mirror-edits-open-file-whose-source-was-closed.md)
ends a loss and opens a hole. [Stages](bugs/large-unit-crosses-many-times.md) end a stall and cost bytes. The mends of locks, fetches, backups and restores were read by a tester, who tried no variations of them.

### Leads

- A large unit in a long backlog at level 6: a stage's pins may queue behind the small files. They also count toward a link's budget.
- The 50,000 changes of a long log are counted in timestamps, so the short backlog of a site that has long been quiet counts too.
- A writer starves among six readers that loop on a database with a rollback journal, as it did before.
- When a spare range ends, a connection in WAL mode may lose its place in the queue.
- `ls -l` in `.hawser/unread` is quadratic for one file with thousands of records.
- After a restore or a mirror's pass, `.git/COMMIT_EDITMSG` can get a needless lasting record.
- A restore of over 64 files is a draft, which a backup can catch and repeat.
- The simulator's seeds 500478, 77100149, 77100265 and 9007199255441177 fail, as they did before this work. They are not traced.
- Not tried: full disks and power cuts in mid-replay, a mapped reader whose node is killed, and the new locks through Samba or NFS.
