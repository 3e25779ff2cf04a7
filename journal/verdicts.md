# Verdicts on the promises

Independent tests judged [the promises](promises-at-ffea39cb.md) at 46573afe. The READMEs of `record`, `ledger`, `members`, `programs` and `service` in [tests/defects](../tests/defects) have the verdicts at ffea39cb.
**Still without any verdict:** P37, P39, P41, P108, P109, P133, P174 and P178.

## Verdicts on the core, at 68b499d0

**Load**: five runs of a load and checker that the tester wrote (80 to 150 s; sites of 3+3+1, 1+1+1+1, 3+3, 5, and 3+1+1+1+1 nodes; about 250,000 calls, most of them looks), with kills, stops, pauses,
cuts, power losses, old and empty disks, and link rules. In the first, the folder movers ended early by a bug of the load. In the last, a paused node got a SIGHUP just as the
tester's shell ended, which is put down to the harness. **Record**: one run of 150 s of tests/defects/record/checker. All on two cores, so replay had two threads.

| Promise | Verdict | How tried |
|---|---|---|
| P1, P2, P5 | Held | Load: exact models of owners' folders, and each unique file once after crossing moves. Three sites apart, 1,300 colliding calls each, with a kill at their return: all 1,076 last saves kept |
| P3 | Held | Load: some 5,000 appends tried, at up to five sites, with rotation. None that returned was lost, torn, or out of order or twice in one file |
| P4, P7, P11, P13 | Held | Record. P7 also at a quota, in both journal modes, with a killed program |
| P6 | **Broken** | `quota-counts-writes-that-were-thrown-away`, `quota-refuses-rewrite-at-same-size` |
| P8 | Held | Load: 200,000 looks at busy folders' names, owners, times, attributes and a file. Record |
| P9 | **Broken** | `append-takes-name-from-rewritten-file` |
| P10 | **Broken**, probably known | Record: four `ENOENT` at other sites after two nodes overlapped. It fits `record/old-conflict-copy-jumps-into-the-name`. No mixture |
| P16, P18, P19, P21, P60 | Held | Load: every node's tree, inode numbers and list of conflicts at the end. Record |
| P17 | Held | Load (22 waits that returned) and Record (2,643 reads) |
| P20, P69 | **Broken** | `deleting-old-revision-revives-its-folder`, `same-mode-again-splits-groups-folder` |
| P22, P27, P100, P105 | Held | Load and Record: every start succeeded, and no panic. Disks were not trusted |
| P33, P123 | **Broken** | `save-under-absent-vessels-version-never-commits`, `budget-keeps-save-from-capped-office` |
| P42 | Held once | A cut, clocks moved on by 22 days, a restart, and a return |
| P43 | Held once, in part | A save at a site 15 months slow replaced the earlier one. Early dropping of history was not tried |
| P88 | **Broken** (its answer) | `paused-link-passes-for-absent-bytes` |
| P111 | **Broken** | `wait-at-heir-skips-history-behind-paused-link` |
| P121 | Held once, in part | A restart and saves both ways with a dead name server. No lying server or moved name |
| P122 | Held once, in part | A new port: it listened only there, and the primary dialled that after a restart |
| P124 | Held once | 100 kB each way: 25% loss in 12 s, MTU 1,000 in 30 s, round trip of 12 s in 95 s |
| P125 | Held once, in part | UDP blocked inside the lab: a save crossed in 9 s. The return to UDP was not checked |
| P129 | **Broken** | `small-save-waits-for-version-that-it-replaced`. Under another name it took 3 s |
| P130 | Held once, in part | 1 MB saved every 1.2 s at 2 Mbit/s showed versions 3, 8, 12, 16 and 20 |
| P131, P149 | **Broken** | `fetch-passes-over-old-revision`. `fetch` of a waiting file through a hub held |
| P132 | Held once | An edited zip crossed in 2 kB, and arrived whole after a kill of the sender. Resuming was not shown |
| P160 | Held once, in part | A capture in the lab had neither a file's name nor its bytes. No forging relay |
| Quotas refuse a move | **Broken** | `open-file-moves-past-quota` |
| Budget, `--wait`, `usage` | Held | 5.1 MB of 5, also after a restart; 1,550 waiting files held up no others; usage matched every final tree |
| P37, P41, P108, P109, P133 | No verdict | Not tried |

### Leads

- `{ echo a; cat big; } > file` that a quota refuses leaves a copy with `a`, and blames "another site". With a pause of 1.5 s, `a` had the name just after the refusal.
- After an append has gone to its own side, `fchmod` on that descriptor succeeds and changes nothing, and an `ftruncate` that undoes the append leaves it in the copy.
- Logs that one node at each site appends to ended with 4 to 18 copies under faults. Not checked against the manual's exceptions.
- The revision guess prefers a landed namesake in a like-named folder to the awaited one (`rank` in revisions.rs), so the vessel has neither. The manual admits wrong guesses.
- A clean stop with a majority logs "the last writes ... are lost: the site has no majority" for saves that then failed.
- By reading, `Charter::to_repeat_in` drops quotas and link rules at a rejoin.
- Not tried: fleets of over 24 sites, the relay limit of `wait`, slow disks, and the other leads of ledger/ and site/.

## Verdicts at 46573afe

"Held" means in the runs named, mostly one. The NFS scripts run only from a folder of `tests/defects/`, since `serve_nfs` reads `../../docs/nfs.md`.

| Promise | Verdict | How tried |
|---|---|---|
| P2; a change that shuts somebody out shows when it returns | **Broken**, holds at ffea39cb | `deferred-chmod-undoes-later-one`. journal/loans.md admits it, the manual and known issues do not |
| P2, P49, P61 with riders | Held | `tar x`, `cp -a`, `rsync -a` at once; one node killed meanwhile, the writer's just after. Bytes, modes, owners and times equal on three nodes. Then git commit, and fsck on another node |
| P8, P164 with loans, on the mount | Held | 206 chmods, lists and renames of a busy folder from either node, each probed at once by another user. No pause or cut |
| P26, P164 through NFS | **Broken** | `lent-directory-lets-nfs-user-past-list` |
| P56 with passes | Held | 300 saves on another node, each after 12 reads, then `sendfile` or `copy_file_range`, also with `O_DIRECT` cleared |
| P8, P10 with reading ahead | Held | Eight reads of 5 MB in order, patched just ahead from either node |
| P60 through NFS | **Broken** | `nfs-listing-skips-and-repeats-names` |
| P82, `restore --by` through NFS | **Broken** | `nfs-saves-count-as-roots` |
| P32, P83 through NFS | **Broken** | `nfs-save-blocks-restore` |
| P66 through NFS | **Broken** | `one-lost-nfs-lock-stops-all-workstations` |
| P13 through NFS | Held | A workstation's lock keeps out another node's |
| P4 through NFS | Held | Five ways to replace a vessel's version that only a colleague had read: five records |
| P54; a rewrite over a quota leaves the old version | **Broken** | `rewrite-over-quota-replaces-old-version`. Held for cat, cp, cut, sort, install, rsync --inplace, vim, smbclient and NFS |
| A rewrite at the same size always works | **Broken** | `quota-refuses-same-size-beside-reader` |
| P7 under a quota | Held | 200 inserts, in delete and WAL mode: every confirmed row, and sound |
| The past is the tree as it was | **Broken** by a kill | `delete-before-crash-is-dated-at-restart`. Without faults: 40 folders, 8 random steps of 23 kinds, equal at both sites. A save by `close` beside a duplicate was missing from the second 5 s later (no script) |
| The past is read-only, and takes rights then and now | Held | Six ways to close, move, replace or delete; cp, tar, rsync, git, sqlite3; smbclient's get, put, del, rename, mkdir and setmode on `@GMT` |
| Notices and guards | Held | Five files: a new process is refused; one that had opened them is not, also after a replace or a folder's move. An NFS truncation is not refused |
| Appends at two sites lose no line | Held | 240 lines, with a cut. The plain log got one copy. A rotated one got five, and 20 lines showed more than once |
| P165 | Held, in part | Crossed moves into a home; chmod against an edit; searched at both sites and in the past. Known bugs not rerun |
| P166 | Held | Seven ways to open up after saving over, and a delete; a restored set-user-id file. An old version's time and size are told, its bytes are not |
| P170 | Held, in part | Write, rename and delete through a second node's Samba. Known bugs not rerun |
| P172 | Held, in part | A closed save is at the second Samba after a kill; the dead node's refuses. No keepalived, no stale editor |
| P39 | No verdict beyond those Samba rows | No case-insensitive fleet was tried |

Harness: libnfs failed writes of 8,000 bytes or more with EPERM (2,000 work), and some `O_TRUNC` opens with EINVAL. Two would-be finds that rested on the first were withdrawn.

## Verdicts of t-tools, at 46573afe

"Held" means in the runs described, mostly one each. Names are scripts in this folder.

| Promise | Verdict | How tried |
|---|---|---|
| P7 | Broken | `mirror-moves-database-from-its-log` |
| P26, P166 | Broken | `going-back-shows-deleted-secret`, `going-back-keeps-concurrent-chmod`. A plain `restore` keeps the file closed. Set-id bits not tried |
| P28 | Held | `backup rebuild` of a three-node vessel (twice from one backup) and of the primary, with conflicts, incoming and unsent files. Trees agreed. It refuses while a node answers |
| P36 | Broken | `mirror-saves-two-files-into-one`, `seed-signs-damaged-pack` |
| P38 | Broken | `retiring-drops-only-sound-old-version` (a lead of finds/operator) |
| P43 | Held in part | Only `restore --at` and its undo, with each of three nodes 120 s ahead in turn |
| P47 | Broken for backups | `earlier-release-passes-backup-it-cannot-read`. `serve` refuses properly |
| P52 | Broken for backups | `backup-gives-half-a-rewrite-the-name` |
| P85 | Broken | `going-back-again-duplicates-files`, `interrupted-going-back-leaves-file-set-aside`, both with `--by`. Without it, it held after a kill of the node, and twice at once |
| P86 | Broken | `going-back-replaces-sound-file-with-damaged`. Held on a full disk |
| P87 | Broken | `mirror-puts-database-beside-anothers-log`. A plain import holds |
| P138 | Held in part | A directory and pax archives with lists, attributes, set-id bits, holes, a device and a name that is not UTF-8, compared field by field. Known bugs not replayed |
| P139 | Held in part | A second import keeps a changed file, names it and exits 1. Privacy during a run not tried |
| P140 | Held in part | pax, plain and in all four compressions. Data after the end fails. ustar and the limits not tried |
| P142 | Broken | `seed-signs-damaged-pack` (a lead of finds/operator) |
| P151 | Broken | `log-says-no-changes-beyond-its-reach` |
| P157 | Held in part | By the API, with no browser: bulk settling sent twice acts once, stale ids and third sides are left out and named, and an open writer loses nothing |
| P163 | Held | `backup create`, `raise-level`, `link`, setting a quota and `import --mirror` refuse an ordinary user |
| P165 | Held in part | Crossed moves into two homes end in `Quarantine/`, and a private side of a conflict stays private |
| P174, P178 | No verdict | They need a build. By reading, `hawser.prerm` removes no data |
| A backup shows one moment | Held but for P52 | Restores compared with the mount: bytes, owners, modes, lists, attributes, times. Open WAL database, locked file, conflicts, encryption, mock bucket |
| An interrupted backup does no harm | Held | Killed at four moments, full target, twice at once, and `--repair` after flipped bytes |
| Damage to a backup is named, and the rest comes out | Broken | `unreadable-sector-stops-backup-restore` (EIO from a preloaded `read`), `backup-leaves-out-damaged-history-in-silence`. See also `backup-restore-stops-at-lost-and-found`, `interrupted-backup-restore-leaves-half-a-file` |
| `restore --at` undoes all, or says what not | Broken with two sites | `going-back-leaves-file-as-conflict-copy` (8 of 200 random histories), `going-back-undoes-save-from-before-a-stop`. At one site the first run, `--to` and `.hawser/past` were exact in 160 of 160 |
| Rolling upgrades, `raise-level` | Held | Four nodes one by one under saves (132, none lost), going back before the raise and at sea, two raises at once |
| `--mirror` after faults | Held | A full disk, then a power loss in mid-pass. The next pass gave the source's tree |
| `usage`, `quota`, `link` | Held in part | `usage` equals `find` after random work. Settings made at once all hold. Same-size rewrites over a quota work. Caps and budgets not measured |

### Leads, with no script

- `restore --at` once left an empty directory that was made and removed after that time, and kept by another site's edit. Once a second run without `--by` left a different tree.
- If one user saves a new file and another overwrites or deletes it within 2 s, `--by` the second leaves nothing of the first's save.
- An interrupted `backup rebuild` cannot be run again: "not empty", with a hint to serve a directory that `serve` refuses.
- By reading, `--mirror` empties the tree if another file system in the source's place shares just `lost+found` with it.
- Not tried: finds/operator's leads on `bundle apply` and on 7106f08's buckets and seeds, and the leads of the other READMEs.

The random histories are `checker/fz.py MOUNT all|by FROM TO` (one site) and `checker/fz2.py` (a lab of bergen and skarv).

## Leads that nobody has followed

- An interrupted `backup rebuild` cannot be run again. `restore --by` removes another user's new file that was overwritten within 2 s. By reading, `--mirror` empties the tree if a wrong source shares only `lost+found`.
- A shell rewrite that a quota refuses leaves a copy that blames another site. `fchmod` after an append to a site's own side changes nothing. A clean stop can log that writes are lost for want of a majority, though there is one. By reading, a rejoin drops quotas and link rules.
- The past once missed a save by `close` while a duplicate stayed open. Saves through NFS may escape the protected history.
