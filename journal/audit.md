# The audit's rounds

[The audit](../tests/audit/README.md) judges real fleets against [the promises](../docs/promises.md). Every run is listed here, failures included.

## At 0e48e28

22 runs with a million calls. Seeds 1 to 8 had every kind of request and fault, and each was broken.
Seeds 15 to 28 left out `sendfile`, `journal-reader`, `wal-reader`, `intruder`, `edit-across-restart`, and either `full-disk` or (16, 18, 20, 22)
`truncate`, `stale-truncate` and `mmap`; 12 of those 14 passed. Scripts are named within `tests/defects`, and were matched to findings by their stories.

| Promise | Result |
|---|---|
| P1, P2, P3, P5 | Held in 22 runs |
| P4 | **Broken** in 7 of seeds 1 to 8. A save that a full disk refuses empties the shared document (`saves/refused-save-empties-file`). An editor whose node has restarted replaces a version that it never saw (`history/restart-forgets-stale-editor`). |
| P6 | **Broken** in seeds 1, 2 and 8: on a full disk a mere reader of a mapped file gets `ENOSPC` (`audited/full-disk-fails-a-reader`). The emptied files break it too, but are counted under P4 and P10. |
| P7 | **Broken** in seeds 1 to 8 and 19. A `SELECT` at another site destroys commits, in WAL mode (`wrong-answers/sqlite-wal-reader-loses-commits`) and with the default journal (`audited/sqlite-journal-reader-undoes-commits`). In 19 a node was paused for 11 s in a transaction, and five rows that another node had committed vanished (`locks/paused-node-undoes-sqlite-commits`). |
| P8 | **Broken** in seeds 1 to 8: `sendfile` through an open handle gives the old version (`nodes/sendfile-reads-old-version`) |
| P9 | Held in 22 runs |
| P10 | **Broken** in seeds 1 to 8 and 15. A refused save shows as an empty file at other sites, and `sendfile` gives new bytes cut to the old length (as above). In 15 a read during a shrinking save on another node gave 354 KB of zeros (`audited/shrinking-save-reads-as-zeros`). |
| P11 to P21 | Held in 22 runs. P16 is tested only at the end of a run, and P14 and P15 not after a takeover. |
| P22 | **Broken** in seed 2: a panic on SIGTERM (`locks/clean-stop-panics-at-unlock`) |
| P23 | Held in the 10 runs with a handover |
| P24 | Held in the 8 runs with a takeover, each from a primary that was only cut off |
| P25 | Held in 22 runs |
| P26 | **Broken** in seeds 1 to 8, if a user renames a file over another's private one. They then read it by `history` (`wrong-answers/history-after-replacing`) or through the mount (probably `wrong-answers/fork-takes-replacers-owner`, or `access/incoming-version-opens-private-bytes`). |
| P27 | Held in 22 runs |
| P28 to P40 | Not checked by the audit |

*Held* says only that these requests and faults did not break it. Other scripts tell of breaches beyond the audit's reach: for example of P1
(`saves/saves-to-displaced-file-vanish`), P3 (`saves/appends-overwritten`), P13 (`locks/lock-file-holder-saves-after-losing-lock`),
P14 (`wrong-answers/status-committed-for-unsaved-bytes`) and P24 (`rejoining/second-takeover-leaves-two-primaries`).

## At 11c8d10

The debug build, on five cores, with nothing left out. **All nine seeds were broken.** Findings were matched to bugs by their stories.
Seeds 111, 113 and 115 were [wider](../tests/audit/README.md#wider-runs).

| Promise | Seeds | Bug |
|---|---|---|
| P1 | 111, 115 | Confirmed records of a shared table are in no file: `patch-overwrites-own-conflict-copy` |
| P4 | All | `refused-save-empties-file`. In 102, and probably 104, also `restart-forgets-stale-editor`. |
| P8 | All but 106 | `sendfile-reads-old-version` |
| P10 | All | The emptied files, and `sendfile` |
| P13 | 113 | A counter under a lock file was raised twice from one value: `lock-file-holder-saves-after-losing-lock` |
| P26 | 111, 113, 115 | `chmod-outruns-staged-writes`, `opening-a-folder-outruns-the-delete` |
| P22, and so P6, P18, P30 | 115 | A flipped bit in the metadata's journal tripped an assertion that fjall has in debug builds, and the node never started again: a relative of `flipped-bit-in-journal-changes-tree` |

The other six seeds are 101 to 106. P7 held in all nine, and P26 in those six; at 0e48e28 both broke in every full run.

One finding in seed 103 was the judge's mistake. A reader on the writer's own node saw a block half stored into a mapping, as it would on a local
disk. That case now passes, and an independent review found the change as strict.

## While the bugs were being fixed

The debug build, on five cores of a busy machine, with nothing left out. Odd seeds were wider. **Of 16 seeds, 5 held.**

| Commit | Seed | Verdict |
|---|---|---|
| 2b285f8 | 201 | P8, P10: `sendfile-reads-old-version`. P1: probably `mapping-undoes-synced-writes`. Neither was fixed yet. |
| | 203 | P8: `sendfile-reads-old-version`. P15: the judge's mistake, below. |
| 8df9746 | 205 | P15 alone: the same mistake. The record holds when it is judged again. |
| | 206 | P8: `paused-node-sends-old-version`, on a node that was cut off |
| 69f0ace | 207 | P8: the same, on a node whose disk was frozen |
| | 208 | Held |
| | 209 | P4: `new-disk-forgets-stale-editor`. P21: `copy-of-a-copy-has-no-record`. Both were new, and have been fixed since. |
| | 210 | Held |
| 6ed799c | 211, 212 | Held |
| 98fcf4a | 215, 217 | P21: `copy-of-a-copy-has-no-record` |
| | 216 | Held |
| bf298c8 | 221 | P10: `sendfile-of-growing-file-gives-zeros`, which was new |
| | 222 | P8: `paused-node-sends-old-version`, on a node that was cut off |
| | 223 | P4: **a lost version, not traced** |

**Seed 223.** The vessel's editor saved the shared document twice, a second apart, and its node was killed 0.4 s later. Both offices saved over the
version before those. The vessel came back, and its disk filled. The editor read an office's version, had one save refused, read again, and saved when there
was room. Its save from before the kill, which no editor had read, was in no file at the end. Ten scripted runs of that story, with the kill or with a restart, did not show it.
It has since been traced to a later power cut: [restarted-node-lets-editor-replace-its-copy](bugs/restarted-node-lets-editor-replace-its-copy.md).

**The judge's mistake.** Since 11c8d10 a status asks the site's other nodes for staged writes, and says `tentative` and `unsaved` if there are any. The judge
took that for a commit taken back. It now passes at the writer's site during a save, and an independent review accepted the change.

## At d4c99df

With nothing left out, on a busy machine. Odd seeds were wider. **Of 3 seeds, 2 held.** There was no time for more, and none of the three had a handover (P23).

| Seed | Calls | Verdict |
|---|---|---|
| 301 | 50,779 | Held |
| 302 | 42,729 | P8: `paused-node-sends-old-version`. Ten reads by `sendfile` through an open handle gave the old version, while their node was cut off and for 0.7 s after. |
| 303 | 56,685 | Held |

## At 4231ed3

Seeds 401, 402 (wider) and 403 held, with nothing left out. Only [one fix](bugs/late-rename-sends-no-delta.md) came later.

## After db3f671

The debug build, with nothing left out, on a machine whose 22 cores had a load of 26 to 56. The kinds of run came in turn. **Of 19 seeds, 11 held.**

| Commit | Seed | Kind | Verdict |
|---|---|---|---|
| 5d1b0ed | 701 | wider | Held |
| | 702 | rarer | P13: `directory-lock-holds-on-one-node`. P8, P15, P17, P20, P27: saves by `close` with a duplicate open, which [lost their names](bugs/open-file-withholds-its-save.md) when their node went. Fixed since. |
| | 703 | editors | P4: three versions of slow editors, before [slow-stale-editor-leaves-no-copy](bugs/slow-stale-editor-leaves-no-copy.md) was fixed. P6: probably the audit's mistake. Two editors began 1 µs apart, and named their temporary files by the time. |
| | 704 | upkeep | P20: [superseded-backup-repeats-its-saves](bugs/superseded-backup-repeats-its-saves.md), which was new. Fixed since. |
| 144f347 | 705 | sick | Held |
| ea8ecb1 | 706 | usual | Held |
| | 707 | wider | Held |
| | 708 | rarer | P13, P20: `directory-lock-holds-on-one-node`, and copies of the counter that it guards |
| | 709 | editors | P4: [slow-editor-outlasts-the-retention](bugs/slow-editor-outlasts-the-retention.md), which was new. Fixed since, but for editors that keep no backup. |
| | 710 | upkeep | Held |
| dad35ae | 711 | sick | Held |
| | 712 | usual | Held |
| c202348 | 713 | wider | Held |
| | 714 | rarer | As 708 |
| | 715 | editors | P4: probably [stale-editor-replaces-own-sites-side](bugs/stale-editor-replaces-own-sites-side.md), which was new. Fixed since. |
| ba05dad | 716 | upkeep | P20: two needless copies and a deleted file, after a busy backup of superseded nodes. By its story `restored-site-repeats-unheard-draft`. |
| 6360b48 | 717 | sick | Held |
| | 718 | usual | Held |
| 5d5e3d8 | 719 | wider | Held |

Seed 223's lost version [has been traced](bugs/restarted-node-lets-editor-replace-its-copy.md), and is fixed. A rarer run cannot hold while directory locks do not.

The records of 709 and 715 did not say which call had removed the version. So three more runs had only slow editors, at 30 documents. At 1c0c41b, with no faults, they
lost nothing at the usual retention, and several versions at 0 s. At ba05dad, with faults and the usual retention, they lost one. The last two gave the scripts.

## At 48f9b7c

The same build and machine, with nothing left out, two or three runs at a time, at a load of 46 to 70. **Of 8 seeds, 5 held.** None lost a save.

| Seed | Kind | Calls | Verdict |
|---|---|---|---|
| 720 | rarer | 55,846 | P13, P20: `directory-lock-holds-on-one-node`, and copies of the counter that it guards |
| 721 | editors | 14,322 | Held |
| 722 | upkeep | 60,000 | P8, P20: `paused-save-by-delete-and-create-loses-its-name`, which is new. P20: four deleted files were back after a busy backup, by its story `restored-site-repeats-unheard-draft`. One of them was a secret, which also breaks P26, though the judge did not say so: `repeated-draft-opens-private-file`, which is new. |
| 723 | sick | 54,144 | Held |
| 724 | usual | 46,793 | Held |
| 725 | wider | 56,410 | Held |
| 726 | rarer | 57,901 | As 720 |
| 727 | editors | 15,237 | Held |

Since db3f671 no more than four seeds in a row have held, of the 30 that we ask.

## After 9e4d292

The debug build, with nothing left out, two or three runs at a time, on 22 cores at a load of 80 to 290. **Of 61 seeds, 20 held.**
From seed 804 on the audit had more requests and faults, most of them chosen because they show a bug that was open. So these counts cannot be compared with the earlier ones.
It now also reads the whole tree as another user, and so sees a secret that has come back, which it missed in seed 722.

Findings were matched to bugs by their stories. These came up again and again:

| In the table | Breaks | Bug |
|---|---|---|
| *Folder* | P13, P20 | [directory-lock-holds-on-one-node](bugs/directory-lock-holds-on-one-node.md), and copies of the counter that it guards |
| *Mapping* | P8 | [paused-node-maps-old-version](bugs/paused-node-maps-old-version.md), also on a node that has been killed or stopped |
| *Restored* | P20 | [restored-site-repeats-unheard-draft](bugs/restored-site-repeats-unheard-draft.md), at a primary that was restored while cut off. What is left of it is [restored-site-leaves-needless-copy](bugs/restored-site-leaves-needless-copy.md). |
| *Owner* | P26 | [owner-reads-withheld-bytes](bugs/owner-reads-withheld-bytes.md), which turned out to need no fault. Fixed before 443e3d5. |
| *Two cuts* | P18 | [two-cuts-leave-leader-without-uplink](bugs/two-cuts-leave-leader-without-uplink.md). Fixed before 91798c6. |
| *Backup* | P4 | Slow editors whose backups have [an unusual name](bugs/slow-editor-with-unknown-backup-leaves-no-copy.md) or [place](bugs/stale-editor-moves-unseen-version-away.md). Those were fixed before ece5c01, which left [a third story](bugs/edit-follows-slow-editors-backup.md). |

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| 9e4d292 | 801 | upkeep | 46,615 | P20: a deleted file and a temporary one were back after a busy backup, with the links up. Probably [restored-site-repeats-draft-while-catching-up](bugs/restored-site-repeats-draft-while-catching-up.md), fixed since. |
| | 802 | rarer | 39,825 | *Folder* |
| | 803 | editors | 14,621 | Held |
| | 804 | wider | 40,559 | *Owner* |
| | 805 | sick | 41,724 | *Owner* |
| | 806 | services | 32,135 | P6: [refused-mapping-fails-samba-reader](bugs/refused-mapping-fails-samba-reader.md), which was new. Fixed since. |
| | 807 | upkeep | 43,602 | *Owner*. *Two cuts*. |
| | 808 | usual | 38,192 | Held |
| | 809 | upkeep | 39,736 | *Owner*. *Two cuts*. P20: probably [superseded-backup-brings-deleted-file-back](bugs/superseded-backup-brings-deleted-file-back.md), fixed since. |
| | 810 | rarer | 42,476 | *Folder*. *Mapping*. |
| 0249ae4 | 811 | editors | 17,364 | P4: 13 versions. Twelve by their stories [stale-editor-in-replaced-directory-leaves-no-copy](bugs/stale-editor-in-replaced-directory-leaves-no-copy.md) or *Backup*. One of a slow delete and create, beside a full disk, is **not traced**. P6: the audit's mistake 1. |
| | 812 | wider | 43,086 | *Owner* |
| | 813 | sick | 42,010 | *Owner* |
| | 814 | services | 38,363 | P6: the audit's mistake 2 |
| | 815 | upkeep | 37,818 | *Owner*. *Two cuts*. P20: as 809. |
| | 816 | usual | 38,239 | Held |
| 134cb37 | 817 | upkeep | 50,513 | *Owner*. *Two cuts*. P20: *Restored*, at a site that was not the primary. |
| | 818 | editors | 18,143 | P4: *Backup* |
| | 819 | editors | 17,544 | P4: *Backup* |
| | 820 | wider | 38,027 | *Owner* |
| | 821 | sick | 57,249 | *Owner* |
| | 822 | services | 33,965 | P10: [truncation-on-own-node-reads-as-zeros](bugs/truncation-on-own-node-reads-as-zeros.md), which was new. Fixed since for `read`, but [not for `sendfile`](bugs/sendfile-during-truncation-gives-zeros.md). |
| 91798c6 | 823 | backups | 45,022 | *Owner*. P20: *Restored*. The audit's mistake 3. |
| | 824 | rarer | 42,975 | *Folder* |
| | 825 | sick | 62,832 | *Owner* |
| | 826 | wider | 36,834 | *Owner* |
| | 827 | editors | 17,686 | P4: *Backup* |
| | 828 | services | 27,417 | Held |
| | 829 | backups | 45,107 | *Owner*. The audit's mistake 3. |
| | 830 | upkeep | 42,453 | *Owner*. P20: *Restored*. |
| | 831 | usual | 36,888 | Held |
| | 832 | backups | 43,006 | *Owner*. P20: *Restored*. P26: [repeated-draft-opens-private-file](bugs/repeated-draft-opens-private-file.md), fixed since. P5: the audit's mistake 4. |
| | 833 | rarer | 47,107 | *Folder*. *Mapping*. |
| 443e3d5 | 834 | sick | 42,589 | Held |
| | 835 | wider | 40,592 | P20: the audit's mistake 5. The record holds when it is judged again. |
| | 836 | editors | 17,990 | P4: *Backup* |
| | 837 | services | 32,568 | P6: the audit's mistake 2 |
| | 838 | backups | 45,915 | Held |
| | 839 | upkeep | 38,558 | Held |
| | 840 | usual | 35,923 | P8, P20: [paused-save-by-delete-and-create-loses-its-name](bugs/paused-save-by-delete-and-create-loses-its-name.md), fixed since |
| | 841 | backups | 50,367 | Held |
| ece5c01 | 842 | rarer | 43,263 | *Folder*. *Mapping*. |
| | 843 | editors | 20,322 | P4: [edit-follows-slow-editors-backup](bugs/edit-follows-slow-editors-backup.md), which was new. Fixed since. |
| | 844 | services | 30,060 | Held |
| | 845 | editors | 17,753 | P4: as 843 |
| | 846 | wider | 39,529 | Held |
| | 847 | backups | 37,870 | P20: *Restored* |
| | 848 | rarer | 41,867 | *Folder*. *Mapping*. |
| | 849 | sick | 57,510 | Held |
| | 850 | usual | 41,909 | Held |
| | 851 | editors | 17,495 | P4: as 843 |
| | 852 | upkeep | 40,819 | Held |
| 914dd16 | 853 | editors | 18,796 | P4: as 843 |
| | 854 | services | 36,213 | Held |
| | 855 | editors | 17,200 | P4: as 843 |
| | 856 | editors | 17,959 | P4: as 843 |
| | 857 | backups | 43,560 | Held |
| | 858 | services | 27,558 | Held |
| | 859 | wider | 41,091 | Held |
| 9e49fdb | 860 | sick | 52,043 | Held |
| | 861 | usual | 43,968 | Held |

Seed 950 was a run of editors on a fix for 843's bug that had not been merged, and is not counted. It lost one version: [next-editor-replaces-edit-in-backup](bugs/next-editor-replaces-edit-in-backup.md), which was new.

The audit's own mistakes, all mended:

1. An editor did not create its file, which is missing from a new folder until its bytes have arrived.
2. A Samba client ran on its node's clock, and gave up when that jumped. Both failures fell in the very moment of a jump.
3. A client that was started again overwrote its earlier calls when the record was loaded. Judged again, 823 and 829 break only what the table says.
4. A change of nodes healed a cut that the judge counted on, so it took deletes for concurrent that were not.
5. The judge did not know that a clean stop keeps an unfinished rewrite as a copy. [Somebody else has read that change](test-changes.md).

## At 55f24b5

In the same way, with one seed of each kind of run. **Of 8 seeds, 6 held.** The other two showed only known issues, and none lost a save.

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| 55f24b5 | 1001 | upkeep | 50,781 | Held |
| | 1002 | backups | 56,113 | P20: *Restored*. Three needless copies, and four deleted names that are back with a record. |
| | 1003 | editors | 17,522 | Held |
| | 1004 | wider | 57,711 | Held |
| | 1005 | services | 34,712 | Held |
| | 1006 | rarer | 42,987 | *Folder*. *Mapping*. |
| | 1007 | sick | 62,274 | Held |
| | 1008 | usual | 47,247 | Held |

In this round and the one before, no more than six seeds in a row have held, of the 30 that we ask. A rarer run cannot hold while directory locks do not,
and a run of backups seldom can if it restores a primary that is cut off.

## Five runs by a developer

These were made by somebody who had written fixes, and are not an independent round. **Of 5 seeds, 3 held.** The two others were traced afterwards, from their records.

| Commit | Seed | Kind | Verdict |
|---|---|---|---|
| One fix before db4aeda | 1009 | upkeep | Held |
| db4aeda | 1010 | editors | P4, in 6 checks: *Strayed*. Three versions were misnamed. |
| | 1011 | wider | Held |
| | 1012 | usual | Held |
| | 1013 | editors | P4, in 15 checks: *Strayed*. Five versions were misnamed, and **two were in no file**. |

*Strayed* is [next-editor-replaces-edit-in-backup](bugs/next-editor-replaces-edit-in-backup.md), by its stories: a save follows another site's slow rename to the backup's name.
On the `stale-previous` documents it then ends as `NAME.previous` or a copy of that, and so is misnamed. On the `stale-attic` ones the backup is deleted, and the version with it.

## At db4aeda

The debug build, with nothing left out, one or two runs at a time, at a load of 50 to 170. **Of 9 seeds, 4 held.**

| Seed | Kind | Calls | Verdict |
|---|---|---|---|
| 1101 | editors | 19,597 | P4: *Strayed*. One version was misnamed, and **two were in no file**. |
| 1102 | rarer | 52,304 | *Folder*. *Mapping*, each time one that had outlived its node. P15: the judge's mistake, below. |
| 1103 | editors | 19,015 | P4: *Strayed*. One version was misnamed. |
| 1104 | backups | 56,532 | P20: *Restored*. Three deleted files were back. |
| 1105 | wider | 36,334 | Held |
| 1106 | upkeep | 40,151 | P12: **new, and not traced.** See below. |
| 1107 | services | 38,477 | Held |
| 1108 | sick | 42,892 | Held |
| 1109 | usual | 46,601 | Held |

**Seed 1106.** A leader was paused for 14 s, at a load of 130, just after all three nodes of its site had been renewed. It heard of the new leader as soon as it ran again, but its calls
waited for 23 to 30 s more, while the other two nodes served. No answer was wrong, and it logged nothing. In other records a pause of 12 to 15 s costs 1 to 3 s more.

**The judge's mistake.** A full disk refused a `close`, a duplicate of the descriptor kept its writes, and status rightly said `unsaved`. [That now passes](test-changes.md#since-db4aeda).

The audit has become stricter in two ways. From seed 1104 on, runs of backups cut sites off again. From seed 1110 on, a save that begins after a full disk has its room back may not be refused.
That had passed for a minute, which none of some 1,400 refusals in ten records needed.

Seeds 811, 1010, 1013 and 1101 were run again on a fix for *Strayed* before it was merged, and held. They are not counted.

## After db4aeda

While the fixes came in, with nothing left out, two runs at a time, at a load of 50 to 850. **Of 28 seeds, 20 held.**

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| 9819062 | 1110 | editors | 18,010 | Held |
| | 1111 | wider | 47,478 | Held |
| | 1112 | editors | 19,437 | Held |
| 109b3d1 | 1113 | rarer | 50,570 | *Folder*. *Mapping*, each time one that had outlived its node. That part was fixed before c17b68d. |
| | 1114 | upkeep | 58,464 | Held |
| | 1115 | services | 39,306 | Held |
| 7c21d8c | 1116 | editors | 18,213 | Held |
| | 1117 | sick | 32,222 | Held |
| | 1118 | usual | 26,576 | Held |
| | 1119 | backups | 28,027 | P20: *Restored*. P12: *Behind*, at two nodes and a load of 200. |
| | 1120 | wider | 30,224 | Held |
| c17b68d | 1121 | rarer | 45,140 | *Folder* |
| 7c21d8c | 1122 | wider | 42,654 | Held |
| | 1123 | editors | 18,608 | Held |
| | 1124 | rarer | 48,965 | *Folder*. *Mapping*, in one read just after its node was told to stop. |
| 338af32 | 1125 | upkeep | 40,884 | P20: *Restored* |
| | 1126 | services | 28,732 | Held |
| 9fe7a02 | 1127 | wider | 43,578 | Held |
| | 1128 | editors | 18,443 | Held |
| | 1129 | backups | 37,198 | Held |
| | 1130 | sick | 37,195 | Held |
| a3acdde | 1131 | usual | 35,770 | Held |
| | 1132 | editors | 19,123 | P4: one version is a copy of its backup's name. See below. |
| | 1133 | editors | 19,044 | P4: one version has its backup's name, as in 1132 |
| | 1134 | editors | 19,289 | Held |
| | 1135 | wider | 55,554 | Held |
| ca236f1 | 1136 | editors | 18,774 | Held |
| | 1137 | usual | 64,767 | P12, P22: *Behind*, for three minutes |

No run lost a save. Runs of editors, which had broken P4 four times in a row, now mostly hold.

**Seeds 1132 and 1133.** In the first, a site that was cut off was killed between a slow editor's renames, so the document's name stayed vacant, and nobody could open it again. The vessel's concurrent save followed that rename.
It ended as a conflict copy of the backup's name, with records. [The fix for *Strayed*](bugs/next-editor-replaces-edit-in-backup.md) makes its copy only once the name has a file again.
In the second both offices had been stopped between their renames, and the vessel's save ended under the backup's name itself. The conflicts guide lets an edit follow a rename, so the judge may ask too much of that one. It has not been changed.
The first is now a known issue: [broken-slow-save-leaves-edit-under-backups-name](bugs/broken-slow-save-leaves-edit-under-backups-name.md).

***Behind*** is **not traced**, and has been seen only at a load of 100 or more. In seeds 1106 and 1119 three nodes that had been paused for 10 to 16 s, all while leading, kept calls waiting for up to 36 s more, and their waits then shrank step by step. That looks like a
node which applies the log hardly faster than its neighbours add to it. A script that paused a node for 15 s, beside eight programs that saved without a break, saw a wait of 6 s in both of two timed runs at a load of 90.
In seed 1137 a node that came back with an old disk, while its site adopted another's state, served only after three minutes, just as the clients stopped. Its neighbours served meanwhile. A script that put an old disk
back beside those eight programs saw 7 s, at a load of 150. The site's log has not changed since db4aeda.

## At 584e3fb

The last round, with nothing left out, four runs at a time, at a load of 80 to 230. **Of 8 seeds, 5 held.**

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| 584e3fb | 1201 | upkeep | 29,008 | Held |
| | 1202 | backups | 37,533 | P20: *Restored*, one deleted file. P12: *Behind*, for 29 s. |
| | 1203 | editors | 17,920 | Held |
| | 1204 | rarer | 47,307 | *Folder*. *Mapping*, in one read on a paused node. |
| | 1205 | editors | 18,077 | Held |
| | 1206 | wider | 64,751 | Held |
| | 1207 | services | 59,416 | P12: *Behind*, for 20 s |
| | 1208 | sick | 42,631 | Held |

None lost a save. [One more fix](bugs/broken-save-after-another-takes-edit-along.md) came after it, and had three seeds.

**Of 3 seeds, 3 held.**

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| 3d64718 | 1209 | editors | 18,458 | Held |
| | 1210 | wider | 53,276 | Held |
| | 1211 | usual | 47,851 | Held |

After the last fix, by another reader, four at a time at a load of about 175. **Of 7 seeds that ended, 6 held.**

| Commit | Seed | Kind | Verdict |
|---|---|---|---|
| e3e669a | 1301, 1305 | usual | Held |
| | 1302, 1306 | editors | Held |
| | 1303 | wider | Held |
| | 1304 | rarer | *Folder* |
| | 1307 | sick | Held |
| | 1308 | backups | No verdict: it was stopped after four and a half minutes, for lack of time |

## At 56a9070

By a new tester, one run at a time, with nothing left out, at a load of 17 to 145. **Of 11 seeds, 9 held.**

| Commit | Seed | Kind | Verdict |
|---|---|---|---|
| 56a9070 | 1401, 1403 to 1408 | wider, backups, sick, editors, services, upkeep, usual | Held |
| | 1402 | rarer | *Folder* |
| e76647d | 1409, 1410 | wider, editors | Held |
| | 1411 | rarer | *Folder* |

That tester's own checker found [two bugs](testers.md) that the audit does not look for.

After the last fix, by another new tester, three at a time at a load of up to 337. **Of 8 seeds, 5 held.** None lost a save.

| Commit | Seed | Kind | Verdict |
|---|---|---|---|
| d534131 | 1501, 1502, 1505, 1506, 1508 | upkeep, backups, wider, editors, usual | Held |
| | 1503, 1507 | sick, services | P20: [a needless copy of a backup](bugs/lone-writers-backup-gets-a-copy.md), which is new |
| | 1504 | rarer | *Folder* |

## On a bad network

The first runs of `--network`, with a debug build, at a load of up to 337.

| Commit | Seed | Kind | Verdict |
|---|---|---|---|
| 4be6a3e | 4101 | network | P20: a needless copy of a backup, like [that known one](bugs/lone-writers-backup-gets-a-copy.md). Traced there |
| | 4102 | network | Held |

## With the new ways to send content

By an auditor who had written none of the code, with nothing left out, three or four runs at a time on twelve cores, at a load of 70 to 770. **At a6d47a1, 7 of 15 runs held.** None lost a save. The only wrong answers were those of *Folder*.

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| a6d47a1 | 1601 | wider | 46,775 | P12, P22: *Behind*, for 197 s |
| | 1601 | network | 51,516 | P22: *Behind*, for two minutes. P6, P18, P22: the audit's mistake 1. |
| | 1602 | usual | 40,664 | P12, P22: *Behind*, for 193 s |
| | 1602 | rarer | 23,672 | *Folder*. P12: *Behind*, for 30 s after a cut of 13. |
| | 1603 | wider | 42,629 | P12, P22: *Behind*, for 203 s |
| | 1604 | usual | 28,528 | Held |
| | 1605 | wider | 33,445 | Held |
| | 1608 | usual | 33,570 | Held |
| | 1611 | hubs, for 40 s | 8,278 | P12: *Behind*, for 22 s after a pause of 10. P38: the audit's mistake 2. |
| | 1604 | services | 31,686 | Held |
| | 1605 | blackouts | 49,963 | Held |
| | 1606 | usual | 33,957 | Held |
| | 1607 | wider | 38,265 | P12: *Behind*, for 32 s after a fault of 14 |
| | 1608 | upkeep | 34,702 | P12: *Behind*, for 28 s after a fault of 16 |
| | 1606 | backups | 52,412 | Held |
| f77c449, with hubs, patches and [one more fix](bugs/another-users-move-makes-backup-another-file.md) | 1621 | wider | 25,971 | Held |
| | 1619 | hubs | 24,356 | Held |
| | 1627 | hubs, for 60 s, with three finales | 12,826 | Held |
| | 1622 | editors | 28,195 | No verdict: a paused node got SIGHUP from outside. Judged all the same, one version has its backup's name after another site's broken slow save, as in 1133 (P4). |
| de91558, with cheaper rounds and that fix | 1631 | wider, for 90 s | 29,590 | Held |
| | 1632 | usual, for 90 s | 28,087 | Held |
| | 1633 | blackouts, for 90 s | 33,867 | Held |

***Behind* is slowness, and no hang, but it breaks the promise.** All four long waits were of a node that had come back with a disk from the start of the run. It was admitted within 10 s, gave no wrong answer, and served in the end,
in two of them before its site's clients had stopped. Its neighbours served meanwhile.
The likely cause is that every step of the site log is handed to the contained thread and back. At a load of 250, in a node's first 25 s, that thread had run for 1.2 s, and waited for a processor for 5.1 s, in 6,900 turns.
So on a starved machine the hand-overs set the pace. Busy clients drive a site to just that pace, and a node that is behind has none to spare. No node was measured while it was behind.
Since then [a batch is handed over at once, and a site slows down for a node that is behind](rounds.md#a-node-that-is-behind). The three runs after that held, but at a load of only 60 to 135.

The audit's own mistakes, both mended:

1. A wiped node was to join by name while the name server's site was cut off. It failed, as it must, and stayed down.
2. The retired site's disk had been full three minutes earlier, so it gave up root's old version at once, as the manual says. Its log shows the 300,291 bytes.

## After the merge of hubs, patches and cheaper rounds

By an auditor who had written none of the code. The program was the debug build that `make test` had used. Nothing was left out, each run had 120 s of faults, and none was repeated.
Up to five ran at a time, each on six or seven cores of its own, at a load of 18 to 475. **At d867270, 8 of 8 seeds held.**

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| d867270 | 1701 | wider | 54,064 | Held |
| | 1702 | usual | 45,365 | Held |
| | 1704 | upkeep | 57,555 | Held |
| | 1705 | network | 47,548 | Held |
| | 1706 | sick | 56,356 | Held |
| | 1707 | hubs, with all six finales | 35,950 | Held |
| | 1708 | editors | 18,559 | Held |
| | 1709 | blackouts | 46,847 | Held |

*Behind* did not show, though nodes came back with an old disk ten times (`old-voter`). These runs had more cores each than those in which it did, so they do not show that it is gone.

No run put P29 or P39 to the test, and none was of `--rarer`, where *Folder* shows, of `--services` or of `--backups`.
**Three later changes to the product were not audited:** 3ffb152 (a full link is not stalled), 9c43ae0 (saves just before link-up) and 1100922 (another release is refused).

## After the log of rows, loans, previews and backups

By an auditor who had written none of the code, with release builds and disks in memory. Nothing was left out, no run was repeated, and each had 120 s of faults unless the table says otherwise.
The first six ran two at a time on three cores. The others ran up to nine at a time on all 32, at a load of about 55 to 110. **At c1488a11, 11 of 12 seeds held.** The other showed a known issue.

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| A debug build from about 9b78a75f | 1801 | previews, for 80 s | 26,460 | Held |
| | 1802 | rescues, for 15 s | 8,395 | Held |
| 199288d7 | 1803 | previews | 37,151 | Held |
| | 1804 | wider | 40,007 | P20: [retried-save-leaves-needless-copy](bugs/retried-save-leaves-needless-copy.md), which is newly found, open, and in ffea39c too |
| abfcd57a | 1805 | hubs | 33,599 | Held |
| | 1806 | upkeep | 42,018 | Held |
| c1488a11 | 1811 | hubs, for 90 s, with all six finales | 27,079 | Held |
| | 1812 | upkeep, for 60 s | 30,070 | Held |
| | 1813 | backups | 50,190 | Held |
| | 1814 | previews | 44,699 | Held |
| | 1815 | blackouts | 48,050 | Held |
| | 1816 | rarer | 50,164 | P13, P20: *Folder*. Every finding is of the counter under a directory's lock. |
| | 1817 | services | 45,607 | Held |
| | 1818 | rescues | 55,166 | Held |
| | 1819 | wider | 56,505 | Held |
| | 1820 | editors | 18,552 | Held |
| | 1821 | sick | 50,411 | Held |
| | 1822 | network | 50,143 | Held |

Between them the last twelve put all forty promises to the test. *Behind* did not show.

Runs of previews and of rescues are new. In the former, the vessel was still over 13,000 commits behind when the faults ended. Yet in 1801 it had by then read 49 of the offices' new versions, and the primary 12 of its own.
So previews did run, but the judge does not demand that.

**Not audited:** five later changes to the product, which are 61e16f96, 45c80589 and f2afc783 (previews), 1b242acc (a narrow link's limit) and 152ebf5e (`restore --at` beside an open file).
No run was of `--upgrades`. The audit makes no `hawser backup` under load, raises no `destruction` alarm, and has stores too small for a new node to copy whole packs.

At 4be0fabf, which has those five and c1d725d4, eight new seeds held, side by side, with 90 s of faults: 1831 and 1832 (previews), 1833 (rescues), 1834 (wider), 1835 (blackouts), 1836 (editors), 1837 (sick) and 1838.
They were run by the author of `restore --at`, so this round is not independent. e1d90c8c came afterwards.

## After link rules, notices, quotas and the past on the mount

By an auditor who had written none of the code, with 90 s of faults and disks in memory. Nothing was left out, and no run was repeated.
Up to four ran at a time on seven shared cores, at loads of 40 to 460. The builds were for release, without link-time optimisation, but for the first two and the made-up next release.
**At a51b6500, 13 of 15 seeds held,** one of each kind. The other two showed known issues.

| Commit | Seed | Kind | Calls | Verdict |
|---|---|---|---|---|
| About 3d079fa9 | 1901 | metered, in which half of the rules failed to be set | 29,656 | Held |
| | 1902 | hubs | 29,390 | Held |
| 3d079fa9 | 1903 | metered | 31,356 | Held |
| | 1904 | upgrades | 31,571 | Held |
| About e847a846 | 1905 | previews | 30,230 | Held |
| | 1906 | wider | 34,553 | Held |
| a51b6500 | 1911 | hubs, with all six finales | 24,723 | Held |
| | 1912 | upkeep | 37,855 | Held |
| | 1913 | previews | 31,921 | Held |
| | 1914 | metered | 27,072 | Held |
| | 1915 | backups | 41,959 | P20: *Restored*. The primary, restored while cut off, repeated two renames that its backup had caught. Both files had been deleted since, and were back, with records. |
| | 1916 | upgrades, up to the next level | 35,880 | Held |
| | 1917 | rescues | 37,254 | Held |
| | 1918 | rarer | 33,601 | P13, P20: *Folder*. Every finding is of the counter under a directory's lock. |
| | 1919 | services | 42,049 | Held |
| | 1920 | wider | 30,643 | Held |
| | 1921 | blackouts | 30,107 | Held |
| | 1922 | sick | 32,257 | Held |
| | 1923 | editors | 13,081 | Held |
| | 1924 | network | 30,424 | Held |
| | 1925 | usual | 33,426 | Held |

Between them the last fifteen put all forty promises to the test. No round that has `--rarer` can hold throughout until *Folder* is mended.

Metered runs are new, and runs of hubs now have old disks and clients that would notice an old name. A metered run excuses nothing for a rule. After 1901 it tries each command until that succeeds.
In 1903, 14 rules were set, 9 of 91 opens for editing were told that the file was in use, and 403 documents were read in the past.

**Not audited:** the later changes to the product, which so far are 46a46648 (no topping up), 0ad665d3 (a mirror) and 6ee58831 (a move of code).
The audit has no `import --mirror`, no NFS, no quota that is reached, and no link rule across a change of primary.

## After the last fixes to previews

By another auditor who had written none of the code, with 90 s of faults and disks in memory. Nothing was left out, and no run was repeated.
Five ran at a time on 32 shared cores, at loads of about 50. The build was for release, without link-time optimisation.
**At de8786ba, all ten seeds held.** It has the three changes that the last round lacked, and 637824e4 and ec1d2469 (previews).

| Seed | Kind | Calls | Verdict |
|---|---|---|---|
| 1941 | hubs, with all six finales | 35,835 | Held |
| 1942 | previews | 35,605 | Held |
| 1943 | previews | 35,341 | Held |
| 1944 | rescues | 43,430 | Held |
| 1945 | metered | 37,672 | Held |
| 1946 | usual | 36,243 | Held |
| 1947 | blackouts | 39,740 | Held |
| 1948 | editors | 14,388 | Held |
| 1949 | sick | 41,532 | Held |
| 1950 | wider, with a takeover | 44,435 | Held |

In both runs of previews every site showed some, 96 to 482 at the most.

**Not audited:** P29, P31, P34, P36, P37, P39 and P40, which none of these put to the test. No run was of upkeep, backups, services, upgrades, a bad network or the rarer requests. Those last ran at a51b6500.

## After restores, void keys and the rules against junk

By an auditor who had written none of the code, with 120 s of faults and disks in memory. Nothing was left out, and no run was repeated.
Two to four ran at a time on six shared cores, at loads of 100 to 260. The builds were for release, without link-time optimisation. **Of 17 seeds, 12 held.** None lost a save.

| Commit | Seed | Kind | Verdict |
|---|---|---|---|
| 51a61d31 | 2103 to 2109 | backups, rescues, previews, wider, usual, sick, editors | Held |
| | 2110 | rarer | P13, P20: *Folder* |
| 1e5e3b75 | 2113, 2114 | blackouts, metered | Held |
| | 2115 | hubs | P20: the audit's mistake 1 |
| | 2116 | upkeep | P33: a restored vessel's `wait --site` had fetched 1,509 old versions when its 60 s ended. Probably the load, on two shared cores, but that is not proven. |
| bd1f0c51 | 2121 | network | Held |
| | 2122 | services | P6: the audit's mistake 2. The record holds when it is judged again. |
| | 2123 | backups | P20: [restored-site-repeats-renamed-file](bugs/restored-site-repeats-renamed-file.md). A repeated move brought back a file that had been saved, moved on and deleted. |
| b0ff253c | 2127, 2128 | wider, previews | Held |

The audit's own mistakes, both mended:

1. In `zip-edit` one node saved first and last, and had not read the version in between. P4 demands the copy that it got.
2. A node was cut off for 11 s during a save through Samba, which so lost its lock and was refused. P6 gives that case up.

**Runs of engineers are new.** These had 5 to 20 s of faults, and most had only some of the finales, so they are not counted above.

| Build | Seed | Finales | Verdict |
|---|---|---|---|
| One without notices or the past | 2001 | `notice`, `ransomware` | Both failed, as they must |
| 51a61d31 | 2002, 2003 | All | Those two and `swap-files` held. The other five failed, as they must without their rules. |
| Shortly before b0ff253c | 2124 | The two thefts | What the thief had closed stayed closed. The finale was older than the manual's table, which says so. It now has him open a file up too. |
| Shortly before f9a680b3 | 2125 | `appends-in-turn`, `same-folder`, `revision` | Held |
| b0ff253c | 2126 | The two thefts | Held |

**Not audited:** anything after b0ff253c, which includes the changes to fetching, and the three rules against junk under a whole run's faults. No run has over five sites, so none has a feeder.

**Thirty in a row.** A run used 1.7 cores on average, and the 15 kinds took about 68 minutes between them, upkeep the longest with 12. So `tests/audit/streak`, with eight at a time on four cores each,
should do 30 seeds in about 18 minutes. It has been run only two at a time. Two of any 30 are rarer runs, which cannot hold until *Folder* is mended.

## Thirty seeds in a row

By another auditor who had written none of the code: `tests/audit/streak 3000 30`, with 120 s of faults and disks in memory. Nothing was left out, and no run was repeated.
Eight ran at a time on 32 cores, beside compilers, at loads of 67 to 229. That took 20 minutes and some 35 GB. The build was for release, without link-time optimisation.
**At 367fc3fe, 24 of 30 held.** None lost a save's bytes. Between them they put all forty promises to the test.

| Seeds | Kind | Verdict |
|---|---|---|
| 3000 | hubs | **P18:** [vessel-waits-for-file-that-offices-have](bugs/vessel-waits-for-file-that-offices-have.md), which is new |
| 3001 | upkeep | **P20:** nine repeats stayed after a restore. See below. |
| 3009 | editors | **P4:** a save ended under a backup's name. See below. |
| 3010, 3025 | rarer | **P13, P20:** *Folder* |
| 3020 | previews | **P19:** [moved-directory-shows-twice](bugs/moved-directory-shows-twice.md), which is new |
| 3015, 3016, 3024, 3005 | hubs, upkeep, editors, previews | Held |
| 3002 to 3004, 3017 to 3019 | engineers, backups, rescues | Held |
| 3006 to 3008, 3021 to 3023 | wider, usual, sick | Held |
| 3011 to 3014, 3026 to 3029 | services, network, blackouts, metered | Held |

**Seed 3001.** The primary was restored from a busy backup, with its links up. Its nodes had been superseded, so they delivered what the backup had caught, and were recovered. Six old files came back, and three copies.
It then logged that announced saves were lost, after which [the manual](../docs/runbooks/old-disk.md#changes-that-a-backup-has-caught) lets any repeat stay. So it is kin to [restored-site-repeats-renamed-file](bugs/restored-site-repeats-renamed-file.md), but needed no cut.
One copy was an overwritten secret, with mode 644 in a folder that had since been opened. That was first taken for a leak, wrongly: the other user tried it at every node, and could not read it.

**Seed 3009.** Two offices saved one document within two seconds, each by renaming it to `NAME.previous` first. Bergen's node died after its rename. Oslo's save had returned, and Bergen had never read it.
It ended whole at every site, but as a conflict copy of `NAME.previous`, with a `change-replace` record, and no file had the document's name.
The manual's table does send such a move to the new file. The judge looks only under the document's own name and its copies. The mistake is the judge's: `.previous` is no backup's name, so a rename that no save follows is a move.
One `mv` at a site that is cut off, against one such save at another, gives the same copy and records, at 51a61d31 too.
A judge that also looks under that name, if another site's failed save had renamed the edit's base, finds all 908 of the record's checks of P4 to hold. Nobody else has read that change, so it is not in, and the run counts as broken.

**Not audited:** what came after 367fc3fe, such as f9246041 and 1045c666 (appends) and 278b8a51 (silent peers). No run has a feeder.

## The last check

By an auditor who had written none of the code, with 120 s of faults. The build was the tests' own, optimised and with debug assertions. Each run had a machine of eight cores to itself, and nothing was left out.
**At c42eb283, 21 of 30 new seeds held.** None lost a save. Between them they put all forty promises to the test.

| Seeds | Kind | Verdict |
|---|---|---|
| 5020, 5035 | rarer | **P13, P20:** *Folder*. **P8, P27:** *Duplicate*, below |
| 5020, 5039 | rarer, metered | **P10:** [killed-sites-backup-rename-empties-name](bugs/killed-sites-backup-rename-empties-name.md), which is new |
| 5035 | rarer | **P10:** a mapping showed two versions within one block, during a `write` in place on its own node. A local disk does so too, so this is probably the judge's mistake |
| 5014, 5029 | rescues | **P28:** `backup restore` failed, naming conflict copies that crashes had left unfinished: "it was still growing, and may lack its end". The restored files matched the mount, and the rebuilds held. Earlier rounds did not meet this |
| 5036 | services | **P14:** [commit-is-called-before-primary-shows-it](bugs/commit-is-called-before-primary-shows-it.md), which is new |
| 5028 | backups | **P20:** [restored-site-brings-old-name-back](bugs/restored-site-brings-old-name-back.md) |
| 5018 | sick | **P20:** a copy of a counter. Its writer's node was cut off for 15 s, and lost its lock. [The manual](../docs/semantics.md#locks) says that its writes then become a copy, and the judge does not know that |
| 5012 | engineers | **P6:** after the editor's site was killed, one open of a guarded file got `ETXTBSY`, though that node's status no longer had the notice. Not traced |
| 5010, 5025, 5011, 5026, 5027, 5013 | hubs, upkeep, engineers, backups | Held |
| 5015 to 5017, 5030 to 5033 | backlog, wider, usual, sick | Held |
| 5019, 5022 to 5024, 5034, 5037, 5038 | editors, network, blackouts, metered | Held |
| 5021 | services | Held |

***Duplicate*** is a trade that has been made since the last round. A save by `close` whose duplicate is still open [does not finish its file](../docs/semantics.md#files-that-stay-open), so after a crash the version before has the name.
The judge still holds that save to the forty promises, and has not been changed. So a rarer run now has two reasons not to hold.

Seeds 5021 and 5036 were started twice. The first time they could not be tried, since their machines lacked Samba's module.

One trial came first: `--rarer --seed 4990`, at 5fcf6780. It showed *Folder* and *Duplicate*, and a copy of a counter, as in 5018.

The findings were matched to bugs by their stories, and the judge prints only the first four of each promise. **Not audited:** `--upgrades`, and any change after c42eb283. No run has a feeder.
