# Verdicts on the promises

Independent tests judged [the promises](promises-at-ffea39cb.md) at 46573afe and 582031db. The READMEs of `record`, `ledger`, `members`, `programs` and `service` in [tests/defects](../tests/defects) have the verdicts at ffea39cb.
**Still without any verdict:** P174 and P178. P37, P41 and P133 were tried only in part.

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

## Verdicts on the operator's tools, at 46573afe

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

## Verdicts on the core, at 582031db

All on four cores. "Held" means in the runs named, mostly one each.

- **Audit**: `tests/audit/run.py --seed 77121 --wider`: 45,681 calls and 39 faults, with a handover and a takeover.
- **Churn** (`churn.sh`, `work.py`): an exact model of each owner's folder, with each call read back through a random node of its site. Sites of 2, 4 and 5 nodes beside a vessel; 48 tries of `node remove`,
  most beside a kill, stop, pause, cut, old disk, interrupt or cut link. A fourth run (3 nodes) named the wrong addresses, so it wiped disks and removed nothing. About 15,000 calls and 27,000 reads.
- **Twins** (`twins.sh`): that load at both copies and a witness, four runs (primary and vessel; 150 and 600 ms). Also one run in which both copies save the same files, and five in which one copy's save had been declared missing.

| Promise | Verdict | How tried |
|---|---|---|
| P38 | **Broken** | `node-remove-leaves-only-damaged-metadata`, `node-remove-beside-rewrite-drops-writes`. Churn lost no save |
| P1, P102 | **Broken** | `node-remove-leaves-only-damaged-metadata`. Held in Churn; P1 also in Audit and Twins. Removing the last node is refused, and of two nodes that remove each other one stays |
| P7 | **Broken** | `node-remove-beside-rewrite-drops-writes`, `shutdown-beside-full-node-drops-open-files`, both with `synchronous = normal`. Held in Audit, and for 12 databases in mid-transaction on a node that was removed |
| P50 | **Broken** | `shutdown-beside-full-node-drops-open-files`. Held with healthy nodes under load: stopped together, in turn, and twice in a row |
| P2, P8, P17, P18, P20 | Held | Audit, Churn, Twins |
| P22, P27 | Held | Audit, Churn. But see the first script, whose node never serves again |
| P3 to P6, P9 to P16, P19, P21, P23 to P26, P32, P35 | Held | Audit |
| P57, P100, P101, P105 | Held | Churn. The only errors were `ECONNABORTED` and `ENOTCONN`, those of a node that has gone |
| P103 | Held, in part | A removed node stopped, and refused to start again. `node list` without a majority was not tried |
| P49, and what `fsync` waits for (98c6e29e) | Held | 25 kills straight after an `fsync` through a second open: after a job, the process's own close, or `munmap`. The new version always had the name. Half of Churn's saves sync that way |
| P52 | Held once | Removal of a leader with half a rewrite, an emptied file, a mapping, a duplicate and a backup open |
| P66 | Held once, in part | A cut-off node was removed within 3 s. Its SQLite queries waited, and none was answered from the old state |
| P119, and crossed links (24fbe871) | Held | Twins. Once one copy was off, the other's `wait` returned in 5 to 18 s. The known bug behind a third site was not rerun |
| P37 | Held, in part | `p37.sh`: altered, used and revoked tokens are refused. A member cannot invite to, revoke, retire or pause another, or take over. Nothing crosses to or from a revoked site (also from its old disk, after restarts) or a retired one. Only the commands were used: no forging member or stranger |
| P41 | Held at small scale; **no verdict at full size** | `p41.sh`: 100,000 files, two sites. Reconnecting with two edits cost 12 kB, and coming back from an old disk 30 kB. 20 sites, 30 million files and 40 TB were beyond the 14 nodes and 3 GB allowed |
| P108 | Held with links up | `p108.sh`: a busy primary and a busy vessel, each copied at one moment and with content 3 s older than the metadata. The trees were exact once `wait` returned, with no conflict. Cut off it is **broken**, by the known `restored-site-repeats-renamed-file` (not rerun) |
| P109 | Held | `p109.sh`: panic, overflow and loop, each in a call, in passing on a save, and in another site's entry. `EIO`, no change, the alarm, no node ended, and all arrived after `--clear`. It uses the `planted` hook, which release builds lack |
| P133 | Held, in part | `p133.sh`: 11 edited zips, 56 MB, one of 600 MB unpacked, crossed in 1.7 MB. Peak memory rose by 280 MB at the sender and 235 MB at the receiver, on four processors. Not tried: the limit of eight, Revit and DWG, the quarter of the room. Pictures **break** it, by the known `large-photograph-takes-twice-the-memory` (not rerun) |

### Leads

- The shutdown also drops open files' writes with two voters and a newcomer that is still catching up. Seen once, in the node's log.
- By reading, `save_before_majority_goes` does without its pause if a write is under way for over 1 s, and drops it if the stopping node takes over 3 s to go.
- By reading, `node remove` takes a running node for down if only the asking node has lost it for 2 s, and then drops its open files' writes with no `--lose-files`.
- While two copies of the primary ran, a witness once called a version missing that was not lost. It came back.
- Not tried: twins of several nodes, twins behind link rules, removal of a node whose disk hangs, and removal with buckets or `trust-disks`.

## Verdicts on the clients and connectors, at 582031db

Branch `next`, Samba 4.17.12, Linux 7.3. "Held" covers only what the row names. Scripts are beside this file, and loads are in `load/`.

| Promise | Verdict | Evidence |
|---|---|---|
| **P39** Samba, and a case-insensitive fleet | **Broken** | `stopping-samba-publishes-half-a-save`, `samba-rename-moves-another-file`, `samba-never-answers-refused-flush`, `save-under-other-spelling-undoes-move` |
| 500791cd itself | Held on the writer's node | Its script refused the rename 4 times of 4. So did a name vacated by a move to `.bak` (`full2.sh`) |
| "A rename first makes staged writes durable" | **Broken** | `other-nodes-rename-leaves-writes-behind`, `other-nodes-rename-ignores-refused-save`, `renamed-database-leaves-commits-behind`. By reading, none is caused by the lines of 500791cd |
| P1 | Held | `steps.py`: about 460 stopping points in cp, tar, rsync, sed, vim, git commit and sqlite3 (six journal modes). One run each of: program killed, node killed, site killed, node paused, a rival site's save, and (352 points) node stopped. Three of these were case-insensitive. `ren.py`: 320 renames of open files |
| P2 | Broken through Samba | `samba-rename-moves-another-file` |
| P4 | Held | A rival's save at each step left a copy or a record, or the program gave up: on the mount, and in seven Samba sequences (`smbsteps.py`) |
| P6 | Broken | `other-nodes-rename-ignores-refused-save`. On one full node, cp, rsync, vim, sed, `>`, smbclient and sqlite3 all kept the old content |
| P7 | **Broken** below `synchronous=full` | `pause-drops-confirmed-commits`. At `full` it held at every step, and for 608 commits from three nodes with two kills (`sqload.py`) |
| P8, P35 | Held in part | `fuzz.py`: 2,080 steps by turns through two mounts and two Sambas, in random spellings, without faults or concurrency |
| P10 | Broken | The three rename scripts |
| P13 | Held | `sqload.py`, with each node using its own spelling |
| P18 | Held | The nodes that were compared agreed on names and content after each run of `steps.py` and `ren.py`. Modes and times were not compared |
| P31 | Broken if case is ignored | `save-under-other-spelling-undoes-move` |
| P52 | **Broken** through Samba | `stopping-samba-publishes-half-a-save`. systemd's order is played by hand. On the mount it held when nodes were killed or stopped. A killed cp, tar or vim does leave its half under the name at every site, as on a local disk |
| P54 | Broken through Samba | `samba-never-answers-refused-flush`, also seen once on a full disk |
| P168 | Held on the mount | Through Samba a new file often took a spelling that the same connection had used before. Probably Samba's own cache; not compared with ext4 |
| P170, deletes | Held | No delete through an old handle took a newer file (`smbd.py`). If the file had moved, the delete reported success and left it |
| P171, P172, NFS | Not tried | |
| LibreOffice; git, vim and sqlite3 over SMB | Not tried | Neither LibreOffice nor `mount.cifs` is installed. Samba was driven by smbclient and `smb.py` |
| Node killed at each Samba step | No verdict | The run timed out before its last check, probably in the unanswered flush |

## Verdicts on the operator's tools, at 582031db

"Held" means in the runs described, mostly one each. Each script showed at least twice, and its control held.

| Promise | Verdict | How tried |
|---|---|---|
| P116, P52 for rescue | **Broken** | `rescue-takes-half-a-rewrite-for-the-file`, by hand also at a retired site. Odd names, lists, attributes, large ids and old dates came through. Devices and sockets are left out in silence (no script) |
| No file comes out of a backup wrong or in part; P7 | **Broken** | `backup-restore-leaves-empty-files-and-succeeds`, `backup-restores-database-without-its-log`. A whole restore had both databases right, and set a half rewrite aside. A lone node that was full beforehand gave exit 1 |
| P89, P32 | **Broken** | `returning-primary-shortens-retention` |
| P139, P166 for `--mirror` | **Broken** | `mirror-opens-folder-before-removing-its-secrets` |
| P36; a pass stops at another source | **Broken** | `mirror-empties-tree-for-disk-with-lost-and-found`. By the manual's letter `lost+found` is a remembered name |
| The table of `--mirror` | **Broken** with two sites | `mirror-saves-into-another-sites-conflict-copy`. At one site nothing was lost in about 1,170 random histories of five passes, 570 of them where case is ignored |
| Quotas refuse what would exceed them | **Broken** | `open-file-grows-past-quota-after-move`. `restored-folder-loses-its-quota` is arguable, since the manual calls restored things new |
| A rewrite over a quota leaves the old version; no write is taken back | Held | 22 ways to rewrite, read at another site; three left a needless copy of 2 bytes. 12 mixes of open mode and refused call |
| P144, P145 | **Broken** | `bundle-repeats-part-number-after-power-loss`. It does exit 1. A second apply at once is refused, and an export from a full node works |
| An interrupted rebuild, `seed` or `join --seed` | **Broken**, harmless | `interrupted-rebuild-cannot-be-run-again` |
| P28, P29, P108 | Held | A primary rebuilt from a backup with half a rewrite, a lock, an open log and two open databases. Later saves, quota and retention came back |
| P44, P46 | Held | From 7106f08 and ffea39cb, each stopped and killed, on 3+1 nodes with unsent conflicts and open files. Then a backup, a bundle and `raise-level`. From 7106f08 also on a full disk, with ten kills of the first start |
| P85, and P139's second run | Held | `restore`, `restore --at` and `import` of 1,261 items: on two nodes at once, and again after a kill of the node |
| P142 | Held in part | A seed that shares packs stayed good after its node had reclaimed them |
| P30 for these tools | Held | With a lost pack, `backup create` and `--compare` name the files and exit 1. Importing the same bytes mended a bad sector |
| P163, P26 | Held | Eight commands did nothing for an ordinary user. `quota`, `usage` and `status` hide a private folder |

### Leads

- Over a lost pack, a second `import` and a `--mirror` pass exit 0 and mend nothing, though the source has the bytes.
- A source that deletes or closes a file and then moves its folder into the open should leak as `mirror-opens-folder-before-removing-its-secrets` does.
- Not tried: buckets, format 2, quotas after a rejoin beyond the log, and the mirror's random histories with kills or changes of rights.

## Leads from the tests of the fixes after 582031db

- `restore --at --by` once gave old bytes the name, and made the last save a copy. Short-lived symbolic links and empty files were once left out of a restore in silence.
- An upgrade from 582031db once revived a deleted folder's quota, despite `quota … none`.
- When a merged folder splits in `Quarantine/`, `--redo` is offered for only one half.
- `lab settle` times out while vim has files open.
- `Action::SavedBy` is written at any level. No release that can negotiate lacks it, but [the rule](../docs/formats.md) asks for a level.
- With a neighbour paused, the first `mv` over another file once took 2.3 s, against 0.3 s before eb0b43b1. It may be waiting for a minority, against P12.

## Verdicts on the operator's tools, at 2057609f

"Held" means in the runs described, mostly one each. Each script showed at least twice, and its control held.

| Promise | Verdict | How tried |
|---|---|---|
| P36, P138 and the table of `--mirror` | **Broken** | `mirror-takes-lost-file-for-deleted`, `mirror-from-old-disk-keeps-what-source-closed`. It held in 777 random histories with changes of rights, with 285 kills of the command, and on a full disk |
| P38, P134 | **Broken** | `retiring-overlooks-object-lost-from-bucket`. fleet.md admits that the bucket is not read, but the known issues do not list it |
| P92, P97 | **Broken** | `node-deletes-object-that-came-back`. Without a lost index nothing was lost in two runs of 150 s with kills, sweeps, and 12% false or garbled answers |
| P83, P86 | **Broken** with a bucket | `restore-replaces-sound-file-from-damaged-bucket` |
| A backup has every save and the history, or names what it lacks | **Broken** | `backup-leaves-out-history-fetched-since`, `backup-drops-history-in-a-short-cut`, `backup-leaves-out-missing-save-in-silence`, `rebuild-is-silent-on-files-that-backup-lacks` |
| A backup that is killed, run twice at once, or repaired | Held | 25 rounds. Of two at once, one mostly fails with "File exists". A full node, a paused neighbour and the service's user were no obstacle |
| P116 | **Broken**, loudly | `sparse-file-stops-rescue`. Seven killed rescues left archives that `import` calls too short. A path of over 4,096 bytes is rescued, but cannot be imported |
| P38, P115 otherwise | Held | The fetching node was wiped right after `retire`. A full primary refused, and a vessel's bucket outage made it wait |
| P102 | Held | Four removals at once, down to the node that had been cut off. Two nodes to one whose bucket had lost its objects |
| P28, P106, P114 | Held | Two old nodes returned after a rebuild, and were recovered: both sides' saves were kept, in 3 runs |
| P143 to P145 | Held | Three bundles of 6 to 8 disks, with edits, restarts of the exporter and killed applies |
| P142 | Held | A seed from a killed node with a lock, half a rewrite and an open database |
| P44 | Held | A seed, a bundle and a bucket node of 7106f08, and then level 3 |
| P99 | Held | `reset` was killed at each rename: the node had everything or refused to start. It also worked on a full disk |

### Leads

- A mirror pass or import seems not to notice that a file under 256 KiB is lost from a bucket, until something has read it. `--compare` reads it.
- `backup restore` names files before it syncs them, so a power cut may leave empty ones. A target that refuses symbolic links should end the whole restore. Both by reading.
- Superseded nodes deliver with `Scrutiny::Known`, so unnoticed damage at the receiver may cost the last sound copy.
- `site rescue` writes into its own mount without a warning.
- Not tried: format 2, upgrades from ffea39cb, kills of the node in a mirror pass, and power cuts during these tools.

## Verdicts on real programs, at 2057609f

Programs on the mount ran as root. "Each step" is each call that changes the tree.

| Promise | Tried | Verdict |
|---|---|---|
| P1, P5, P31: files | 24 ways to save (vim, cp, rsync, tar, sed, zip, logrotate and others), at each of 237 steps, in 8 plays: kill, stop, pause, and an edit, move or delete elsewhere | Held |
| P1, P31: databases | Two sites write one name | **Broken:** `new-databases-journal-empties-its-namesake`, `attached-databases-journal-undoes-another-sites-commit`, `database-copy-is-parted-from-its-hot-journal`, `copied-log-goes-into-another-sites-database` |
| P7 | Four journal modes, at each of 626 steps: the program killed, or the node killed, stopped or paused | Held there. **Broken:** `pause-after-checkpoint-corrupts-database` |
| P5: databases | Three journal modes, killed at each step, against a move or delete elsewhere | Held |
| P9; other sites get a database "after each transaction" | Each step seen from another site; 54 mixes of mode, `synchronous` and locking | **Broken:** `other-sites-read-uncommitted-transaction`. With `synchronous=off`, no WAL and a lock that stays, nothing crossed in 40 s (one run, no script) |
| P4 | vim and sed at each step; LibreOffice in four formats | **Broken** for .odt, in most runs: `libreoffice-saves-over-unseen-version` |
| P2, P20 | logrotate, with its node killed at each step | **Broken:** `crash-brings-rotated-log-back` |
| P3 | Two nodes append 200 lines, under each of four kinds of rotation | Held |
| P10 | Saves seen from another site at each step | Held for files. A killed *program's* half takes the name, as on a local disk |
| P18 | Three nodes compared after each play | Held |
| P1: git | A commit at 48 steps with its node killed, against a vessel's; pushes and `gc` on three nodes | Held, and `fsck` passed. One push beside a `gc` failed with `ENOENT`; a local disk was not compared |
| P39, NFS | 25 pairs of acts by smbclient and libnfs across a cut, with both servers' nodes then killed; SQLite's calls replayed through Samba and broken off | Held, once |
| SQLite through NFS | libnfs gave `ERANGE` once locks were used, which was not traced | No verdict |
| The kernel's NFS and SMB clients | This kernel lists neither | Not tried |

### Verdicts on the core, at 2057609f

On four cores. "Held" means in the runs named.

- **Record**: tests/defects/record/checker, 150 s, 3+3+1 nodes, 47,000 calls.
- **Stories** (`stories.py`): about 5,400 random stories and 90,000 calls, with handles open across renames and deletes, compared with a local disk. Kills, pauses, cuts, old and empty disks, a restored site, handovers, two sites apart.
- **Sq** (`sq.py`): six runs of SQLite in four journal modes, rotated logs and a queue, under random faults that include power losses and full disks.

| Promise | Verdict | How tried |
|---|---|---|
| P1, P8, P20 | **Broken** | `pause-undoes-closed-truncation`. Held in Record, and for two sites apart in Stories |
| P2, P164 | **Broken** | `pause-undoes-chmod-of-file-being-rewritten`, `rename-after-pause-moves-old-version` |
| P6, P54 | **Broken** | `idle-connection-lets-refused-copy-wreck-database` |
| P7, P9 | **Broken** | `pause-rolls-back-commit-beside-open-query` (`synchronous=normal`). Sq lost no commit. Record had one fall back, which fits the known `old-conflict-copy-jumps-into-the-name` |
| P10, P52, P68 | **Broken** | `bystanders-fsync-publishes-half-a-transaction`, `idle-connection-lets-half-a-copy-take-the-name` |
| P18, P68 | **Broken** | `far-reader-strands-a-databases-log`, first seen in Sq (`evidence/db6.*`) |
| P26, P166 | **Broken** | `opening-a-database-outruns-its-commit`, a race |
| P3, P35 | Held | Sq: 5,600 appends with rotation, 1,800 claims by rename. Record |
| P4, P5, P11, P13, P16, P19, P21, P57 | Held | Record; P5 in Stories |
| P14, P17, P53 | Held | Stories: 730 states at a cut-off site, twice; `wait` with open and locked files. Record |
| P22, P23, P27, P100, P101, P105 | Held | Record, Stories, Sq |
| P28, P108 | Held once | A whole site put back to a moment with 200 stories half-way, links up |
| P174 | Held, without systemd | `package.sh`: the real package, in an overlay root with a recording `systemctl`. An upgrade made no call, and the node served on. After a purge the data was unchanged, and served again |
| P178 | Held in part | `scripts/demo`, its stop and `scripts/package` on Debian 12, with the built program. Not run: the builds, `make check`, `make test`, "Two real sites" |
| P37, P41, P133 | No new verdict | Not tried |

One database in Sq was corrupted after a stop (`evidence/db4.jsonl`). It fits a bug of SQLite 3.40.1 with `locking_mode=exclusive`, which `sqlites-own-bug.py` shows on a local disk.

## Leads from the tests of the fixes after 2057609f

- `refuse_twin` should miss a copy that was made before its node moved, or while it was its site's only one.
- A rename on another node, while a rewrite's node is paused, should still move the old version.
- A rotated log that is written without `O_APPEND` should still get its old lines back after a crash.
- Where case is ignored, `find hull -execdir pwd -P` gives the typed spelling.
- Only read, or run only by their own scripts: JPEG patches, the alarms for inodes and failed disks, `fetch` of old revisions, `refuse_twin`, 16c0035d, 8896a333, 05600f97, 6325b194, 22c850e9, 7e69ee39, c7107a96 and 8f1d7901.
- After SQLite's writers were killed, another site had `-mj…` files and three journals. Whether those were hot was not checked.
- If all three nodes of a site restart and one lacks its port, the site waits for it.
- By reading: `regrant.rs` finds `keeps_list` before it drops the change of the list, so a mask may become the group's rights. A name with `\nhint: ` in it may still forge a hint.
- Most mendings of the regressions that testers found were only read by another tester, and the last four not even that.
- `OnFork` with forgotten versions has only its own tests. By reading, `write_draft` can part it from its operation at `MAX_ENTRY_BYTES`.

## Verdicts on the operator's tools, at 58dd9710

"Held" means in the runs described, mostly one each. Each script showed at least twice, and its control held. The bucket was a mock.

| Promise | Verdict | How tried |
|---|---|---|
| P14 | **Broken** with a bucket | `primary-commits-save-that-its-bucket-has-lost`. A local save of the same bytes held |
| P38, P134 | **Broken** with a bucket | `retiring-absent-site-skips-the-bucket`, `retiring-takes-word-of-third-sites-bucket`. In five other runs, with a damaged bucket at the primary and no file incoming, it refused |
| P36, P138: `--mirror` | **Broken** | `mirror-takes-dismissed-loss-for-delete`, `mirror-brings-lost-file-back-in-the-open`. A pass mended a damaged file on a lone node |
| A bad chunk costs only its own part; P116 | **Broken** | `bad-sector-hides-whole-of-last-save`, with 1 MiB, also 15 s after the save and with a kill. With 4 MiB it held in five runs |
| A backup names what it lacks | **Broken** | `backup-forgets-damaged-history-after-restart`. It named damaged files, and history that a bucket had lost |
| P32: `restore DIRECTORY` | **Broken** | `restore-leaves-out-young-links-and-empty-files`, in 13 of 48 random stories. No file with bytes was left out |
| `restore --at` | Held | 144 random stories with open files, moves and deletes, at their own site and at another |
| A backup is one moment | Held | 192 such stories |
| P116, P36, P143 otherwise | Held | 40 sparse files with odd names, owners and times, through a rescue and import, a backup restored to a disk and into a mount, and a bundle. A rescue and an export named the damaged files that were shown |

Two first runs of the random stories, of 200 each, met their limit of 170 s on a loaded machine, with no result.

### Leads

- `hand-over` and then `wait --site` exit 0 at an heir whose bucket has lost committed files. `retire` then refuses.
- `verify` says that "only old versions need" a missing version's damaged bytes.
- By reading: a retirement now goes by known damage in a bucket, of which a store keeps only 65,536 blobs.
- By reading: a backup sets `has_gaps_in_history` at any level, so a node that goes back to 0.2.0 should be unable to read it.
- GNU tar gave six of the rescued files other times, and after a bundle three directories had other times. Neither was traced.
- Not tried: upgrades, for want of an earlier build; node removal; `backup rebuild`; seeds; these tools under load or power cuts.

## Verdicts on the core, at 58dd9710

Each script showed in 2 runs of 2, and its control held once.

| Promise | Tried | Verdict |
|---|---|---|
| P1 to P4, P6 to P11, P13, P16 to P22, P27 | The recorded load, seed 9101: 200 s, six nodes, 63,187 calls; 28 cuts, 14 pauses, 7 stops, 5 old disks, 3 empty ones, 2 power losses and a kill | Held. The checker marked one of three broken calls, over a temporary file. That was not traced |
| P1, P18 | 1,600 random histories at three sites, with stale editors and changes to copies. 950 had restarts and paused links, but only 450 had files large enough for a pause to hold | All converged. Five alarms of loss were bytes that showed under two names, each replaced or deleted by somebody who saw it |
| P31, P70 | The same | **Broken:** `rescued-backup-gets-next-backups-bytes` |
| P10, P33 | The same | **Broken:** `move-beside-copy-waits-for-absent-vessel`, `skipped-move-still-deletes-its-target` |
| P1, P2, P8 | 2,200 random programs against a local disk, in ten runs: no fault, pauses, cuts, kills and a stop | No save lost. `pause-hides-new-file-until-saved` showed, and was left out of later short runs |
| P7, P17 | 320 SQLite programs in four journal modes: no fault, a pause, a kill and a stop | Held. One more run gave no verdict, since its clients did not report after the kill, probably for `SIGBUS` |
| Full disks, handovers, takeovers and a retention of 0 s | Not tried | |

### Leads

- An `fchmod` that widens a mode in the middle of a rewrite is undone on the name by a crash or a clean stop. It showed often, and may be meant.
- With two opens of one file in one program, a kill twice made what a `close` had saved a copy, and once undid an emptying. A long cut once left a needless copy.
- `mv COPY ORIGINAL` once made the original a new copy, while the copy's first author was still running.
- A site that had edited `a`, and lacked the other side's bytes, once had no `b` after another site's `mv a b`. A script for it could not be tried once, and held once.
- A change at a cut-off site several times let another site's held-back move or delete through, so that a name vanished.
- Sixteen or so alarms were of an attribute that was missing from the version it was set on. Most of those that were read came from a save by backup. The rest were not traced.

## Verdicts on the clients and connectors, at 58dd9710

| Promise | Tried | Verdict |
|---|---|---|
| P8, P20, P39 | 26 stories of Samba clients that close or leave | **Broken:** `samba-close-behind-read-undoes-save`, `samba-old-connection-undoes-later-save` |
| P1, P6, P55 | 132 pairs of a Samba or NFS writer and an act on another node or site | **Broken:** `samba-write-lands-on-its-own-earlier-write`, `far-chmod-refuses-owners-nfs-save` |
| P8, P20 | 77 pairs of a writer on a paused node and mv, rm, vim, sed, rsync or the like | **Broken:** `rename-during-pause-parts-file-from-its-save` |
| P7, P68 | 168 random SQLite programs in four journal modes, with a kill, a stop, a pause or no fault | Held. Eight died of `SIGBUS` when their node went, as mappings do. Another 24 have no verdict, since a program's death ended the checker |
| P8, P18, P39 | 2,006 random calls through Samba, NFS and the mount, against a model | Held |
| P59 | 32 commands by other spellings, with git, rsync, tar and cp | Held |

### Leads

- A Samba client that empties a file through one handle, saves it through a second and leaves gets the old version back. So does one that overwrites part of a temporary file and renames it into place while open. An append on the mount beside a departed client's patch goes to the copy. Each was seen once.
- In six runs, an NFS open for writing by user 1001 gave `EINVAL`. It did not for user 7001, with a folder of mode 777 made after Ganesha had started. This was not traced.
- Not tried: logrotate itself, full disks, and faults of a node under Samba or NFS.

## Two sites' attributes, retirement and the lab's errors (an independent test of f4a57ca6, 2e0b5e71 and 98c3e809)

- **P2 and convergence** held in 24 cases at three sites and 14 at two, one run each with both programs: removals, forks, saves by rename, deletes, open files, a killed writer, access lists, owners, Samba's streams and flags. One site never conflicted with itself. A case with a hard link could not be tried. The exceptions follow.
- **P2 is broken** by `equal-saves-drop-one-value` (3 runs of 3, and before the fix too).
- **P39 is broken** by `streams-copy-empties-another-stream`, and **`restore --at`** by `restore-leaves-attributes-copy` (2 runs of 2 each, and not before the fix). All three controls pass.
- **Upgrades:** the program before the fix also says level 4, and refuses an upgraded site's link after one `setfattr` there. It caught up once upgraded (one run). By reading, level 3 is not affected.
- **Not explained:** twice, on a link with the lab's defaults, a set just after another site's left no copy. The first may have arrived in between. At 150 ms all four cases kept both.
- **P38** held: two of the fix's scripts pass, and two loads (databases, open logs, forks, a restore, a restart) caused no false refusal.
- **The lab's errors:** its script and `name-forges-line-of-error` pass.
- **`scripts/build-next`** is as strict. `--check` passes, and it was not built. **`tools/sim`** is as strict, by reading. Its reference uses the product's `Attrs::apply`, so it cannot find a mistake in the new rule itself.

## An independent test of db9cda50, 8a6a84dc and 7cf0109a

Each run was made once, unless a count is given.
- **P39, P52: broken.** Of eight ways for a Samba client to return, three are worse than before db9cda50 (`samba-save-after-lost-connection-gets-the-halfs-bytes`: shows 2 of 2, the earlier program and the control pass).
  One gets a needless copy. A resumption holds, also a second one and one after a flush, and so does a patch after a read.
- **P52: broken** by `crash-after-directory-sync-publishes-empty-file` (shows 2 of 2, the earlier program and the control pass).
- **P2, P20: held** in 13 ways to begin a file, most after a rotation or removal, with a kill of a lone node and with a pause of 16 s of one of three. Both sites agreed.
- **P6: held** for 18 rotations on a full disk (appended, rewritten or new; `f.1` moved or removed; then a close, a crash, or room). Before 7cf0109a all were refused. No new log could be created while the disk was full.
  A new file that was rotated unsaved is empty at the other site after a crash.
- A site with two nodes from before these commits and one from after took a removal and a new save. A sync of the directory with an open successor was not tried there.

## An independent test of pruning, at 3b1b9982

No fault was found. Each run was made once, on one node, into a directory. After each step every remaining backup was verified, and the newest was restored and compared.
- **Killed** at chosen deletes, among the manifests and among the packs. **Twice at once**, beside a running `create`. After a `create` that was killed, and after `--repair`.
- **With and without a key.** Files from 1 byte to 70 MB, with edits, appends and copies that share chunks with originals that had been deleted and forgotten.
- **On a full tmpfs and ext4**, `create` fails and says why, and `prune` works. Another user is refused. A site was rebuilt from a pruned place, and had the same tree.
- **Not tried:** a bucket, two nodes at once, and 0ec16ca0 adding to a pruned place, which [is expected to fail](backup-places.md#pruning).

## Fixes after 58dd9710 without a verdict

No independent test has reported on the three fixes for SQLite, those of `restore --at` and of the mirror's memory, or the reading of buckets at a retirement.

## Grants of room (an independent test of 8d000bc7)

On disks of 200 and 256 MiB that another program filled. Each run was made once, unless a count is given. No new loss or wrong answer was found.

- **A close can wait though its room was granted** (`close-waits-after-compaction-takes-its-room`: shows 20 of 20, and the control passes). Compaction frees the rest of a piece that is being written.
  The bytes survive a clean stop. In the story that first showed it, 0ec16ca0 refused the close and lost them.
- **One node full and one down:** a write waits until there is room, and its program can be killed. That is K72, and 0ec16ca0 waits too, also for a small save. Reads, deletes and emptying went on.
- **P6 held** for SQLite in three modes, git, rsync, saves by backup and in place, and scattered writes, at four levels of free space, on one node and on three. Every database had exactly its confirmed rows.
  0ec16ca0 accepted scattered writes and lost them at the close, and left a database unreadable after a rollback until there was room.
- **A cost:** scattered writes that are refused half-way leave a conflict copy, which takes room. The file keeps its old version. Near the brim, more of the later saves were refused than with 0ec16ca0.
- **Faults:** accepted writes were saved after a full neighbour's restart, beside a paused one, and at a clean stop with every disk full. A cut-off node's write of 8 MiB waited, and was whole afterwards.
- **Beside 0ec16ca0** a close waits for full neighbours, as the manual says, and so does another node's rename of that file. If the writer's node then crashes, the rename goes through with the part that was synced.
- On a full lone node, a closed database in WAL mode cannot be opened, with either program.
- Not tried: Samba, NFS, mappings, buckets, power cuts, and disks with over 4 GiB free. The changed e2e tests were read, and not run.

## An independent test of the proof of bytes (18f2328c to dbdc7fa1)

Each run was made once, unless a count is given. No loss or wrong answer was found.
- **Repeats.** Eight new, changed or fixed stories held 20 times of 20. `new-disk-in-site-of-two-never-catches-up` held 15 times: [a race after `recover`](bugs/token-just-after-recovery-is-refused.md), which is mended.
- **A regression that a changed test hid:** [backups keep failing](bugs/backup-keeps-failing-for-damaged-save.md) after one bad sector in an unsent save. 0ec16ca0 has it too if the sector lies further back. It is open.
- **P1, P30: held** in 9 runs at a cut-off site of three. While all nodes saved, one had its packs damaged and its index deleted, one was rolled back and one wiped, in four of the six orders.
- **A bucket that was dead, or hung,** at a primary of three nodes: new files landed, local saves went on, and an edit of an offloaded file stayed `tentative`. Afterwards `wait` returned, and all nodes had the bytes.
- **A lost index and bad sectors on a full disk:** the node started, and 5 of 20 files could not be read at first. With room all could, and `verify` passed. 0ec16ca0 did the same.
- **No false alarm** from `/ready` or `status` under saves on an overloaded machine, with three stalls of 5 s, after a pause of 17 s, or on a full disk. `/ready` also held for an unprivileged node with a private mount, and for 200 requests, 50 at once.
  A stall of 19 s gave `disk-failed`, which ended by itself.
- **The price of retiring without a guess:** an absent site's retirement is also refused while another site is away that has saved a file twice without a link. It works when that one is within reach.
- **After the mend** that story held 20 times of 20, and so did the three with a bad sector. 74 other stories of retirement, buckets, recovery and readiness held. The five scripts whose damage was changed were played only once.
- **Not tried:** a disk that is throttled and not stalled, a bucket that only some nodes reach, mixed releases, and the e2e tests.

## An independent test of the checked commands, at 5b0b5fef

Each run was made once, by hand, on one node unless it is about the past.
- **Held:** a mirror's pass killed three times and run twice at once; a killed dry run; `restore` and `restore --at` killed and run twice at once; all of them on a full disk; a mirror as another user; a memory that 0ec16ca0 made.
  The tree was small, so some kills came after the end. No node was killed within a step.
- **New, and mended:** a site that was rebuilt, or put back from an old disk, claimed old versions for seconds at which it had shown newer ones (`rebuilt-site-invents-its-past`, `site-on-old-disk-invents-its-past`).
  Such a second is now refused. That takes level 5, and trusts the other site's clock. A version whose entry was in the backup and whose bytes were not is still dated by its second landing (by reading).
- **New, and mended:** `--compare` failed for two seconds after a rename over a file (`comparison-fails-after-rename-over-conflict`). A dry run listed each directory whose date would change, with no reason.
- **New, and allowed:** beyond the retention `--compare` exits 1 for work done in the tree, where 0ec16ca0 exits 0. It says that the history has no proof. This and the new meaning of `.hawser/past` lacked their upgrade steps.
- **Not tried:** the past at a site that has joined from a seed or a whole state.

## Sets of values

A tester set, removed and promoted attributes and streams at three sites with cuts, with saves by replacement. No value was lost, all sites agreed, and `restore --at` was exact.

- **A wrong answer that 0ec16ca0 lacks:** on a merged thing, a change at one site brought back a value that another had replaced or removed (`merged-folder-regains-replaced-attribute`).
- Beside 0ec16ca0, only the new program shows a merged folder's copy.
- Streams were set on the mount, and not through Samba.

## Whole renames

A tester played 20 stories in one case-insensitive fleet of three sites with cuts. The same ran on 0ec16ca0, and on two sites with one program each.

- **No loss**, and all sites agreed, for 12 renames over a file against moves, deletes and edits, four saves under other spellings, and three pairs of saves with backups.
- One save at each of two sites leaves one copy of the drawing and none of its `.bak`. A second save at one site leaves a copy of the `.bak` too, as in 0ec16ca0.
- **New, and needless:** beside a site with 0ec16ca0, such a pair of saves leaves an `edit-delete` record on the `.bak`. Its bytes are right.
  And the replaced file is put back, with a record, even if the mover's site has since deleted its replacer.
- `restore --at` brought 19 of the 20 folders back exactly. In one it left a copy, as 0ec16ca0 does (`restore-leaves-copy-of-edit-after-skipped-move`).
- No test change awaits a verdict. The split of the helper in `scale.rs` is as strict.
- **K40: the argument holds** for where the edit lands, since the two series of calls are the same. That the edit is never silent was not tried.
- **A program that dies after renaming to its backup: the argument holds.** The calls are those of a user's rename, which must travel and must not be undone.
- Not tried: `restore --by`, Samba, crashes, and raising the level in a mixed fleet.

## Lasting records, at 464a5e52

A tester replaced a vessel's files in some 25 ways at two sites of one node each, once each, from a shell.

- **Lost with the history, and mended** (`replacement-in-steps-loses-unread-work`): `mv doc aside; cp new doc; rm aside`; `rm -r` and then `cp -r` or `mv`; a folder that is moved aside and deleted; any rename onto a name that ends like a backup's.
- **A loss by reading, and mended:** a file's 101st record closed its first, in silence.
- **Held:** `install`, `tar`, `ln -sf`, `cp --backup`, `truncate`, `rm` and `touch` and a later save, `cp` over a database, and 300 deletes followed by 300 saves. Records outlasted a retention of 0, also where their folder had been deleted or renamed, and `--keep both` brought each back.
- SQLite at two sites in turn left no lasting record and no copy, with a journal and with a log.
- **Who may dismiss:** a stranger could not. Whoever replaced a file that they could write can, without reading it, as a shared build needs. Its author is then no longer told.
- A shell that has once written a file, and writes it again with `>` after another site has, leaves a copy. It counts as a stale editor. No other needless copy was seen.
- **Still passing:** a file whose name goes to a directory, or is filled by another site; and `mv doc doc.bak` over a backup that another site has edited.
- Not tried: full disks, Samba, crashes, several nodes to a site, and a mixed fleet.

## The kernel's limits and old disks, at 7bc59718

A tester read [both](kernel.md) [designs](old-disks.md), and tried them on Linux 7.3, once each unless a story is named.

- **A hang that 0ec16ca0 lacks, and mended:** [`umount` of a running node](bugs/unmounting-never-returns.md). It still waits for a paused one, where it used to return.
- **Held:** stores, appends, SQLite in WAL mode and programs that run from the mount, through 40 short pauses (`short-pauses-lose-nothing-mapped`). `syncfs` in the middle of rewrites and a transaction (`sync-sends-out-no-half`).
- 0ec16ca0 does not start on the mount that a crashed node has left, and says "File exists". After `umount` it has all files. Its commands do not know a path in the new mount.
- **No spurious fence** in restarts, an old disk, a restored site, a pause, or ten changes of release among three nodes.
- **Deliveries** that were killed at three points lost nothing. One that is made twice [leaves a needless copy](bugs/second-delivery-repeats-unfinished-copy.md).
  With an open WAL database the node delivers all else, waits, and says why. The site then shows that database without the commits in its log.
- **Repeats:** of seven, none lost bytes or left a private folder. One whose original has since been edited is a listed copy. If that original has also left a private folder, the repeat stays there under its old name, with no record.
- Eight nodes started, stopped and were killed 96 times beside 600 loop mounts. None fell back to plain FUSE, no mount failed, and no device stayed taken.
- Not tried: a `sync` of the whole machine, a start without root (`/dev/fuse` was root's alone), `recover` beside a fence, and any real older kernel.

| Argument | What it proves | What it does not |
|---|---|---|
| K10 | A save is lost with its only disk, if no link was up | One bad sector need not lose it. The log has parity, and file bytes could |
| K9 | The primary's own saves and commands are lost with all its disks, if no other site has heard. The brief's `committed` names one site | Old versions that other sites had, and dropped on the primary's word. The brief promises no history |
| K43, K147 | Old answers, until the site hears another site or a later node | The time after that. And a restore that the node knows of is no such pair of histories: there it could wait, but then could not serve a vessel that is cut off |
| K11 | A retired site confirms saves until it hears | That they need a rescue by hand |
| K15 | Old reads, if two nodes of three are to start by themselves. Without the option the site waits, and is right | The loss |
| A paused machine's mappings | Old pages on a machine that is paused or starved, as long as mappings exist and no save waits for a minority (P12) | A dead node's mappings, a changed page, and a node that has lost one path. In each, something runs that could act |
| Directory locks | Under FUSE, `LOCK_NB` cannot be exact: it grants twice, refuses a free lock, or every open waits | That two nodes get the lock. Permits prevent that, at the price of a wait or a refusal, and a `flock` that may block could be exact. **Not accepted as a whole** |
| `RWF_APPEND` through `io_uring` | Under FUSE, calls that overlap at two nodes need a copy or a refusal | Calls that follow each other, as in the script. If each such write took a round, the next kernel could have the new size first. **Not accepted as a whole** |
| `splice` through `io_uring` | The gate cannot tell it from a read | No pair of histories is given, and it names two cures. **Not accepted** |

The brief does not prescribe FUSE, so the last three would at most be limits of that choice. Their lines stay among the known issues.

**Two lines that left the README** did so rightly, though neither sighting was reproduced. For a vessel's lasting `EIO`, a cause that fits its 30 s was mended and has a unit test; the story shows only that the plain case holds.
For the save that was unreadable after `wait`, the story makes the trial that was asked for, with threads refused, and a dead node's error is no wrong answer. That the node had died remains an inference.

## Trust, and what no system can do

A tester who wrote none of it tried [these changes](trust.md) together with held entries, on fleets with one node a site, once each.

- **A wrong answer that 0ec16ca0 lacks, and mended:** `save-with-new-group-loses-set-id-bit`.
- **Open, and no worse than in 0ec16ca0:** `set-id-bit-passes-to-new-group` and `restore-since-forgets-clock-step-at-boot`.
- **Set-id bits held** against a colleague's save in both orders: with `chown`, forks, two saves, a replacement, `resolve`, `restore --at` and a held rename.
- **Void things** took no name from four files, a set-id tool and a folder. `resolve --keep both` settles a void folder, and the choices that would delete it are refused.
- **The loan held.** Five passes were killed half-way. No file was lost or doubled, and the node kept no descriptor. While the command was stopped, another user, the node's own user and a second pass were all refused.
  By reading, the loan's invariant is about what the node asks. A node that has been taken over could go up from a lent descriptor, or open it again for writing, where the modes there allow its user that.
- **A mirror** over an edit that had followed a skipped move kept the edit, whether the source deleted, changed or replaced the file.
- **The simulator's reference was wrong** where the two met: a void directory got its name back while its removal was held (`void-directory-yields-while-it-leaves.ron`). The program was right.
- Not tried: several nodes to a site, Samba, systemd itself, and a real boot.

The arguments, against the brief:

| Argument | Verdict | What stays a bug, or a choice |
| `cut-off-site-gives-away-old-bytes` | **Holds.** The vessel is the same in both histories. Its reads must reflect its own `chown`, which it may not refuse | Nothing, until it hears |
| K55, a right that has been taken away | **Holds in part:** for reads there, for confirming the save, and for keeping its bytes | That his save takes the name everywhere, and that his moves and deletes stand. The brief allows a conflict copy, and the primary knows both changes |
| K57, a thief at a site that has not heard | **Holds** for reading there while no word of the revocation can have come. The brief has sites trade in pairs, and be cut off for three weeks | It sets no bound. Keys that lapse after longer than any voyage would set one, and the brief allows that, since propagation may wait |
| K60, root on a node | **Holds in part:** root can read that site's copy, and act as any user of that node | That other sites take its word for users who never work there. The primary could hold each site to a list. And encryption at rest |
| K48, across a boot | **Holds in part:** for a step while the machine is off, if no other node that ran meanwhile can be reached | A step that the node had noticed before the boot, and one that a neighbour could tell it of. With either, the two histories differ |
| `first-save-through-duplicate-loses-its-name` | **Holds.** The twins make the same calls with the same offsets and lengths, and any program may write either's bytes. The brief is met, since the save is a visible copy | Nothing. It is about the name after a crash or a stop, and `fsync` tells them apart |
| K30, a crash just after a close | **Holds** for a crash between a close and its release: the kernel's request does not say that the close is the last | Nothing within that gap. The argument rests on FUSE, which the brief does not demand: a file system in the kernel sees the release before `close` returns |

The last remark does not touch the twins. There a descriptor is still open, and no layer knows what the program means.

## The last mends of 0.3.0, by reading

Somebody who wrote none of them read these at a7acb7f7, and ran nothing.

| Mend | Outcome |
|---|---|
| A marked file gets its held file's rights (6fef0e66) | **A hole that it opens, against P166.** `set_attrs_of_share` also passes on wider rights and a new owner. The marked file keeps its bytes until the next share, so what was written over in private becomes readable. `keep_attrs_of_public_bytes` prevents just that for the real name. Mended as the reader proposed: `marked-file-opens-up-overwritten-bytes` |
| Pauses below level 5 (9ed0c819, 4790a5c2) | No loss found. **A wait, whose code 0ec16ca0 has too:** `take_up_rewrites` takes every open file's lock before any lookup returns, and `read_staged` holds one while it waits for bytes. It does so at level 5 too, where it has nothing to take up |
| Compaction keeps off a granted piece (ff9af220) | Sound. **A relative stays:** `offload` calls `close_after`, which closes such a piece at once when room is short. A scrub that finds damage, and the compaction of a pack in a bucket, close it too |
| Samba's module (46563875, a2047294) | Nothing found in the order of the new locks, the claim of a pending delete, or a rename of a link. Samba's own source was not read |
| The crew's recall (35238df7) | Nothing found |
| A version that comes back is no longer due (834cdae0) | Nothing found. It only keeps a version longer |
| The end of a detour (a4caf556) | Nothing found. The reference has the same condition, so the simulator does not judge it |
| A set-id bit whose save changes the group (eab434a5) | Nothing found. A bit still needs the version before to have had it, and the owner and group that its author meant |
| An author's new hub (481c5cd9) | Nothing found. A source is tried again only when the plan changes |
| A maker that has ended (ed37b968) | Nothing found. The mover then counts, with no proof of reading |

[The limits](../docs/limits.md) claimed more than was accepted in three places, which are corrected: a restore that the site knows of, that a renumbered drawing's conflict is always listed, and that K30 binds more than FUSE.
The first of those lacked its line among the known issues. Every other remainder had one.

## Single records through SMB

A developer who did not write [the argument](samba-module.md#what-smb-cannot-tell) checked it against the code. It is true that a client whose change is finished sends the same requests as one that had a second record to write.
But that ends the matter only where the first *needs* its record to stay. A write that was neither flushed nor closed is no save, and with nobody else about, Hawser itself makes it a copy.

| The client goes, and | Verdict | Why |
|---|---|---|
| It had unlocked the record | **Holds** | An unlock is a save (P13), so the next holder must find the record under the name. To keep it from other sites for good would keep them from converging |
| Another writer has read the record, or been told the new length | **Holds** | Its own saves may rest on that, and nothing says whether they do |
| Another has written its own records, and read nothing | **Not accepted** | Its save needs only its own ranges, which could be put on the old version. That the stage does not keep them apart is a choice |
| Another only has the file open for writing | **Not accepted** | Nothing rests on the record. Without leases every read reaches the server, which can therefore tell (`idle-writer-lets-half-a-change-stay`) |

The first two are under Limits. The last has since been mended, and the third stays a known issue.
