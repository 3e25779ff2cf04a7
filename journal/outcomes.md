# What has become of the bugs and weak promises of ffea39cb

An outcome for each K row of [the admitted bugs](bugs-at-ffea39cb.md), and each W, N and D row of [the promises](promises-at-ffea39cb.md).
A model made this by reading the journal, the changelog, the manual and parts of the code. It wrote none of the fixes or arguments, and ran the program only for K66 and D2.
So a fix that left no trace in those documents is missed. A name with hyphens is a script in [tests/defects](../tests/defects), and one with underscores is a Rust test.

| Outcome | K | W | N | Means |
|---|---|---|---|---|
| Fixed | 26 | 1 | 10 | The journal or the changelog says so. Its test exists, and is not in `known-failures` |
| Does not show | 3 | 0 | 2 | It was looked for and not seen, which is no proof. The K rows are from [one short test](../tests/defects/suspected/README.md) |
| No fix possible | 2 | 0 | 0 | The argument was checked, and covers the whole row |
| Open | 90 | 22 | 14 | Some or all of it has no fix in the repository. Few of those without a script were tried again |
| Not reached | 33 | 1 | 1 | A suspicion or an untraced failure, with no record of a later try |

## The outcomes

| Id | In short | Outcome | Evidence |
|---|---|---|---|
| K1 | `cp` or `rsync` over an unread version leaves only a record | Open | No script |
| K2 | A backup outside the tree counts as reading | Fixed | `backup-outside-tree-passes-for-reading` |
| K3 | One byte counts as reading | Fixed | `glance-passes-for-reading` |
| K4 | An edit follows a backup's name, and is deleted unread | Open | No script |
| K5 | Saves within 2 s count as one | Fixed | `restore-passes-over-short-lived-file`. Quick saves that change only a part of a file can still count as one |
| K6 | `wait` passes over files under the mount | Fixed | `wait-passes-over-files-under-mount`. Such files can still be saved there, and need an import |
| K7 | A full disk gives up protected versions | Fixed | `filler-erases-roots-new-version`. For the removal within 2 s, [the journal](history-guarantee.md#three-gaps-that-reading-found) has a fix and names no test |
| K8 | A user's own new versions give way to that user | Open | No script |
| K9 | A committed save goes with the primary's disks | Open | No script |
| K10 | A lone node has one copy of unsent bytes | Open | Narrowed: `bad-sector-loses-unsent-save`. [The rest](parity.md#what-is-left) |
| K11 | A retired site confirms saves, and its rescue is partial | Open | No script |
| K12 | Refused writes to a database stay in memory only | Open | No script |
| K13 | `sync` may save nothing | Open | `syncfs-saves-nothing` |
| K14 | A save by a duplicate, then an emptying and a kill | Does not show | One run, with five kinds of second open and a kill 4 s later. That open was never closed |
| K15 | An unannounced old disk, with `trust-disks on` | Open | Detecting every such disk is impossible. [The loss is not forced](#the-arguments-that-no-fix-is-possible) |
| K16 | `node remove` overlooks history after a full disk | Fixed | `removal-after-full-disk-drops-history` |
| K17 | `site retire` drops a version that the site had only fetched | Open | `retiring-drops-version-of-absent-author`, and history that a full disk gave up. `retiring-drops-version-that-site-only-fetched` and `second-retirement-drops-first-sites-history` are fixed |
| K18 | A contradicted node drops what only it had | Open | No script |
| K19 | A mapped page undoes another node's bytes | Open | Only for a store of zeros, which has no script. `large-mapping-undoes-another-nodes-save` is fixed |
| K20 | Five ways in which a stale editor leaves no copy | Open | No script |
| K21 | A rejoining site loses its changes of modes and members | Fixed | `such_a_site_changes_modes_and_owners_again_and_leaves_the_fleets_changes`, `such_a_site_changes_the_members_again_if_it_has_the_authority`. In the simulator only, and members only at a site with the authority |
| K22 | `ß` is `ss` in an older fleet | Open | No script |
| K23 | Neither a file nor its backup shows in a long backlog | Fixed | `a_file_stands_in_for_a_backup_that_came_earlier_among_a_thousand_incoming_files` |
| K24 | `committed` beside a silent node's writes | Fixed | `status-committed-beside-silent-node` |
| K25 | Windows reports a delete that failed | Open | `samba-delete-is-refused-only-at-close` |
| K26 | Closing a duplicate publishes half a rewrite | Open | No script |
| K27 | A broken save leaves an edit under the backup's name | Fixed | `first-slow-save-breaks-off-and-name-stays-empty` |
| K28 | `--keep both` leaves the name empty | Does not show | One run, against an edit of the copy, `--keep copy`, `mv` and a stale editor. The original case, in which the sites differ on which is the copy, was not set up |
| K29 | A crash undoes a delete | Open | No script. It does if the directory was not synced. `crash-undoes-confirmed-delete` and `crash-undoes-synced-removals` are fixed |
| K30 | A crash just after a close names the wrong version | Open | No script |
| K31 | A first save by a duplicate loses its name | Open | `first-save-through-duplicate-loses-its-name` |
| K32 | A restored site repeats a change | Open | `restored-site-repeats-renamed-file`. The row's own script, `restored-site-leaves-needless-copy`, is fixed |
| K33 | Two nodes lock one directory | Open | `programs-directory-lock-holds-on-one-node` |
| K34 | A free directory lock is refused | Fixed | `free-directory-lock-is-refused`. Not for another copy of `flock`, as in a container |
| K35 | A mapping misses a save | Open | `paused-node-maps-old-version`. No fix is possible for a paused machine. [The other cases are not shown to be so](#the-arguments-that-no-fix-is-possible) |
| K36 | A read mixes versions before Linux 6.6 | Open | No script |
| K37 | `sendfile` sends zeros or old bytes | Fixed | `ring-splices-zeros`, `unfit-machine-is-served`. The call, or the node's start, [is refused](hooks.md#copies-k37) |
| K38 | Ordinary acts leave needless copies | Open | No script |
| K39 | Two programs at one site make a needless copy | Fixed | `one-site-makes-needless-copy` |
| K40 | Renumbering within 2 s passes for a save | Open | No script |
| K41 | `RWF_APPEND` is misplaced | Open | `hidden-append-by-flag-is-misplaced`. No fix is possible from the request alone. [Other ways were not ruled out](#the-arguments-that-no-fix-is-possible) |
| K42 | A copied database lands before its journal | Open | `copied-database-lands-before-its-journal`. Merged directories were not tried |
| K43 | Old disks serve an old tree | Open | No script |
| K44 | Nodes differ after a power cut and an upgrade | Fixed | `nor_does_one_whose_own_log_has_it_after_a_power_cut`, and [four runs with the real programs](formats.md) |
| K45 | A second import overlooks a lost attribute | Fixed | `second-import-overlooks-lost-attribute` |
| K46 | Zeros in a plain archive pass | No fix possible | [The argument holds](#the-arguments-that-no-fix-is-possible) |
| K47 | A bundle's disks out of order | Fixed | `last-disk-out-of-order-succeeds`. The order 3, 1, 2 is still not reported as a failure, and a restart between disks was not tried |
| K48 | `restore --since` misses deletes by a wrong clock | Open | Fixed for a whole state (`restore-since-misses-delete-in-whole-state`). No script for the site's own clock |
| K49 | A conflict copy breaks a bare git repository | Open | No script |
| K50 | `copy_file_range` stops early off x86-64 | Open | No script |
| K51 | Change times lag in a large merge | Open | No script |
| K52 | Small wrong answers on a full disk | Open | No script |
| K53 | Only 256 `lost-save` records in a directory | Not so any more | Only 7106f08 wrote such notes. Records are now derived from the missing versions: `a_directory_lists_every_new_file_that_it_has_lost_however_many` |
| K54 | A local user takes the console's port | Open | No script |
| K55 | A revoked right works at a site that has not heard | Open | No script |
| K56 | A site that has not heard gives old bytes away | No fix possible | `cut-off-site-gives-away-old-bytes`. [The argument holds](#the-arguments-that-no-fix-is-possible) while a site must work alone |
| K57 | A site that has not heard trades with a thief | Open | `void-newcomer-takes-the-name`, and the thief still reads there. The row's own script, `member-passes-on-revoked-entries`, is fixed from level 3 on |
| K58 | Log keys cannot be replaced | Open | No script |
| K59 | The console is not encrypted | Open | No script |
| K60 | Disks, seeds, bundles and buckets are not encrypted | Open | No script |
| K61 | Two ways past the guards on private work | Open | No script |
| K62 | A database's old bytes show when its folder is opened | Does not show | One run of SQLite with its journal in memory, read on three nodes. WAL mode and a journal on disk were not tried |
| K63 | An old handle revives a file in a closed directory | Fixed | `old-handle-revives-file-in-closed-directory` |
| K64 | A member can lie | Open | No script |
| K65 | A snapshot with memory honours a used token | Open | No script |
| K66 | A newline in an argument forges a line | Fixed | `name-forges-line-of-error` |
| K67 | An unknown `--listen` name means all addresses | Fixed | `unknown-name-listens-on-all-addresses` |
| K68 | A majority waits for a dead node after a restart | Open | No script. No fix is possible for a power cut that kills a node. [A restart beside a node that was already down is not covered](#the-arguments-that-no-fix-is-possible) |
| K69 | A node that is behind keeps its calls waiting | Open | No script. Narrowed by [rows in the log](rows-in-the-log.md). A node that is sent all of the metadata still waits |
| K70 | A save on a large, full disk waits for a sweep | Open | No script. Now some ten minutes, [by inference](forty-terabytes.md) |
| K71 | Another program uses up the reserve | Open | No script |
| K72 | One node full and one down: a save waits | Open | No script |
| K73 | A damaged save at the primary blocks `wait` | Fixed | `damaged-save-at-primary-blocks-waits` |
| K74 | SQLite's `locking protocol` | Open | `sqlite-gives-up-behind-long-turn` |
| K75 | Reads wait for a bucket that is down | Open | No script |
| K76 | Deleting attributes on a full disk stops a node | Fixed | `root-deleting-attributes-wedges-node`. Two more holes were closed, but the one failure in 50 was never reproduced |
| K77 | 8,000 open files take 1.8 GB | Open | No script |
| K78 | Memory keeps growing | Open | No script. [Traced to caches](working-month.md#what-fills-a-nodes-memory), which are full at about 1.1 GB |
| K79 | Many leased reads stop all reads | Fixed | `many-leased-reads-stop-all-reads`. The script was changed with the fix. Beyond 256, such a read now fails, against P6 |
| K80 | A read under a write lease waits 45 s | Open | No script |
| K81 | A writer behind a mapping cannot be killed | Open | `killed-writer-waits-behind-mapping` |
| K82 | Deadlocks are not detected | Open | No script |
| K83 | A bug in a command is contained only in part | Open | No script |
| K84 | One failed flush stops a node's storing | Open | No script |
| K85 | One damaged list stops reclaiming | Open | No script |
| K86 | A local user takes the node's port | Fixed in part | `local-user-keeps-node-from-starting`. A site's only node serves. One of several waits for its port |
| K87 | One user slows all others | Open | No script |
| K88 | WAL mode on one node, and no hard links | Open | No script |
| K89 | A lost lock refuses saves | Open | No script |
| K90 | A delete may free nothing for a week | Open | No script |
| K91 | A new save does not pass the log | Open | No script. [Previews](previews.md) were built for it, and taken out |
| K92 | A large return slows local access | Open | No script. [Still misses its target](../docs/performance.md#what-misses-its-target) |
| K93 | A large patch is offered only when whole | Fixed | `a_large_archive_passes_through_the_primary_in_slices_and_resumes`. A Revit or DWG file of up to 256 MiB is still one slice |
| K94 | More than the changed ranges cross | Open | No script |
| K95 | An idle emptier holds back a save | Fixed | `idle-emptier-holds-back-anothers-save` |
| K96 | A log opened with `O_TRUNC` stays at its site | Open | `log-opened-otherwise-stays-at-its-site`. A fix published half a document, and was undone |
| K97 | People lose access to files that they may read | Open | No script |
| K98 | `ESTALE` in a moved directory | Open | No script |
| K99 | Other calls fail with room on the disk | Open | No script |
| K100 | `committed` is taken back after a takeover | Open | No script |
| K101 | Names of 255 bytes through Samba | Open | No script |
| K102 | A whole state loses directories' dates | Open | No script |
| K103 | Links on bad paths | Open | No script. Narrowed for random loss and for UDP alone. [The rest](bad-networks.md#what-is-left) |
| K104 | No takeover without `identity` | Open | No script |
| K105 | The documents disagree on upgrades | Fixed | D1 below, `fleet-of-format-55`, `fleet-of-format-55-grown`. The site log now [carries rows](rows-in-the-log.md) |
| K106 | Records of deleted directories stay | Open | No script |
| K107 | Targets for speed are missed | Open | No script |
| K108 | The checker's short seeds fail now and then | Open | `short_seeds_keep_every_promise` has not passed 30 times in a row |
| K109 | The campaign has never passed | Open | The audit [held for 24 seeds of 30](audit.md#thirty-seeds-in-a-row). A part of a campaign failed |
| K110 | Lost versions that were never traced | Not reached | |
| K111 | New seeds of the simulator fail | Open | [Some still do](simulation.md#open) |
| K112 | Nodes died for no known cause | Not reached | `node-without-threads-stops` mended one cause of deaths. Nothing ties it to these |
| K113 | Failures of the checker with an inferred cause | Not reached | |
| K114 | `ENOSPC` after room was made | Not reached | |
| K115 | A resumed patch went plain | Not reached | |
| K116 | The simulator's seeds run out of time | Not reached | |
| K117 | Benchmarks with untraced results | Not reached | |
| K118 | Saves in `Recovered/` | Not reached | |
| K119 | Fixes that no test proves | Not reached | |
| K120 | The checks excuse more than the brief | Open | No script |
| K121 | Never run: Windows, systemd, Linux 6.1 and more | Not reached | |
| K122 | Needless copies in random swaps | Not reached | |
| K123 | A stale editor that saves through a mapping | Not reached | |
| K124 | An append gives half a rewrite the name | Fixed | `append-gives-half-a-rewrite-the-name` |
| K125 | A restored database without its log | Not reached | |
| K126 | A full disk reopens the index | Not reached | |
| K127 | A refused start deletes tables | Not reached | |
| K128 | A killed `reset` | Not reached | |
| K129 | A delivery or rescue leaves things out | Not reached | A delivery now takes every version that the receiver lacks (`superseded-primary-says-delivered-without-the-bytes`). Devices and sockets were not tried |
| K130 | A new primary forgets that a peer was ahead | Not reached | |
| K131 | A second broken save takes an edit along | Not reached | |
| K132 | A save is confirmed on rotten chunks | Not reached | |
| K133 | Kinds of damage that were never tried | Not reached | |
| K134 | Two more ways for a file to be out of sight | Not reached | |
| K135 | Edges of locks | Not reached | |
| K136 | Edges of databases | Not reached | |
| K137 | Zeros before Linux 6.6 | Not reached | |
| K138 | `exec` races with an open for writing | Not reached | |
| K139 | A deleted file on a silent node loses its bytes | Not reached | |
| K140 | Many locks spend the reserve | Not reached | |
| K141 | A leader that has lost some sites keeps the lead | Not reached | |
| K142 | A machine's image owns its bucket | Not reached | |
| K143 | `committed` comes early at an heir | Not reached | |
| K144 | Three small failures of the console, locks and Samba | Not reached | Only the console's has been mended, by [the changelog](../CHANGELOG.md) |
| K145 | An attribute or a lock file's copy goes with no copy | Open | `merged-folders-hide-one-value`. `two-sites-set-one-attribute` is fixed. A lock file's copies have no script |
| K146 | A slow new file shows half written | Open | No script |
| K147 | A restored site serves before it has its own saves | Open | No script |
| K148 | An upgrade node by node stops the site | Open | Still so from 7106f08. Fixed from 0.2.0 on: `fleet-upgrades-node-by-node`, with a made-up next release |
| K149 | A lock keeps another site's version out | Open | No script |
| K150 | Other differences from a local disk | Open | No script. Only Samba's clients now hear of changes: `samba-watcher-misses-changes-from-elsewhere` |
| K151 | Renames and deletes fail on a full disk | Open | No script |
| K152 | A version that was saved over stays at its site | Open | No script |
| K153 | The README says that no known issue loses a save | Open | That sentence has gone. The promises still mark only some of these breaches |
| K154 | The audit has excuses that it does not list | Open | No script |
| K155 | A full primary stops distant sites' sharing | Not reached | |
| W1 | An old disk may vote | Open | K15 |
| W2 | Saves are refused to keep history | Open | K90 |
| W3 | A record in place of a copy | Open | K1, K2, K20 |
| W4 | An old disk may answer | Open | K43, K147 |
| W5 | Old or wrong reads | Open | K35 to K37, K50, K52 |
| W6 | A save that neither commits nor shows | Open | K9, K11 |
| W7 | Losses at a repair | Open | K10. The part that is K16 is fixed |
| W8 | Data that cannot be replaced is dropped | Open | K8, K145. The part that is K7 is fixed |
| W9 | Confirmed changes are lost | Open | K150. The part that is K21 is fixed |
| W10 | A pause or cut refuses saves | Open | K89 |
| W11 | A retired or superseded site refuses saves | Open | K89 |
| W12 | "Full" is wider than the local disk | Open | K71, K151 |
| W13 | Other refusals with room on the disk | Open | K74, K83, K97 to K99, K101 |
| W14 | A fault changes the outcome | Open | K30 to K32, K147 |
| W15 | A saved file is out of sight | Open | A slow save still shows its steps. The part that is K23 is fixed |
| W16 | The commit order is not final | Open | K100 |
| W17 | An append may be misplaced or cut | Open | K41 |
| W18 | `wait` succeeds without some saves | Open | N5. The part that is K6 is fixed |
| W19 | Connected sites may not converge | Open | K83, K95, K102. The part that is K73 is fixed |
| W20 | Local access waits | Open | K70, K75. The part that is K79 is fixed |
| W21 | A majority may wait for a minority | Open | K68 |
| W22 | More than the changed ranges cross | Open | K94 |
| W23 | 40 TB has never been tried | Not reached | [Only inferred](forty-terabytes.md) |
| W24 | A power cut before an upgrade | Fixed | As K44 |
| N1 | Deleting may free no space | Open | K90 |
| N2 | An old disk is a fault only if announced | Open | K15 |
| N3 | A record after a mere open, or a restart | Does not show | D2 below. A stale editor left a copy in both cases, in one run each. For a program that knew no version, see K1 |
| N4 | A backup outside the tree | Fixed | `backup-outside-tree-passes-for-reading` |
| N5 | `wait` passes over missing versions | Open | No script |
| N6 | A silent node's save fails if the file has been started | Open | No script |
| N7 | Samba refuses after a pause, or on a second node | Open | K88, K89 |
| N8 | A script's open of a directory may wait | Open | No script |
| N9 | A site slows down for a node that is behind | Does not show | By reading only: that brake went with [rows in the log](rows-in-the-log.md) |
| N10 | A restored node needs `take-bucket` | Open | No script |
| N11 | A bucket's outage may cost old versions | Not reached | The manual's words are unchanged |
| N12 | A retired site's bundle still gives missing bytes | Open | No script. It is meant, since it brings saves back |
| N13 | An unknown `--listen` name | Fixed | K67 |
| N14 | Limits of `import` and `restore` | Open | No script. An id or a time now reaches versions beyond the 10,000 |
| N15 | Limits of fresh saves | Open | K91 |
| N16 | Change times lag | Open | K51 |
| N17 | Round trips, directories' times, and work closed by a rejoin | Open | K102, K103 |
| N18 | The README dropped two statements | Open | It has neither. P19 stands |
| N19 | A free directory lock is refused | Fixed | As K34 |
| N20 | A damaged save blocks `wait` | Fixed | As K73 |
| N21 | Three breaches through Samba | Open | K22, K25, K101 |
| N22 | A power cut before an upgrade | Fixed | As K44 |
| N23 | Protected versions are given up | Fixed | As K7 |
| N24 | Deleting on a full disk stops a node | Fixed | As K76 |
| N25 | `node remove` overlooks old versions | Fixed | As K16 |
| N26 | Files under the mount, and a lost attribute | Fixed | As K6 and K45 |
| N27 | A replaced save is out of sight | Fixed | As K23 |

## The arguments that no fix is possible

The ways out that are named here are on paper. None was built.

- **K15: [holds](blackout.md#why-no-rule-can-do-that) for detection only.** Two nodes start from the same bits whether or not one was put back, so no rule tells the two apart.
  But the loss comes from an option that lets them go on regardless. Without `trust-disks` there is none, at the price of K68, and the customer's rule allows a wait and forbids a loss. The journal itself calls a TPM's counter sound on bare metal.
- **K35: [holds](bugs/paused-node-maps-old-version.md) for a paused machine.** Its program can read a page before anything else runs, and a save may not wait for it (P12).
  It does not cover a node whose process alone is paused, stalled, cut off or dead, while its gate runs. There the journal has remedies that it chose not to build. They would leave a race, but would end "for good", and the script pauses no machine.
- **K41: [holds](bugs/hidden-append-by-flag-is-misplaced.md) for the request alone.** The two requests are the same, and must end differently. That matters only while the kernel has an old size.
  Letting one node at a time write at a file's end, and refreshing the size in between, is not discussed. Nor is refusing the write in doubt, which would trade P3 for P6.
  The script's own case would end if a node demanded `CAP_SYS_PTRACE`, which was rejected for its cost. `io_uring` would remain.
- **K46: [holds](bugs/import-misses-zeroed-end-of-archive.md).** A plain archive has checksums for its headers only, and no count of entries. The damaged one is, byte for byte, a sound archive of other files.
- **K56: [holds](bugs/cut-off-site-gives-away-old-bytes.md), given P12 and P42.** A site that is cut off has the same state whether or not the file was saved elsewhere. To be safe it must never let anybody in while it is alone.
  It covers only the time until the site hears.
- **K68: [holds](blackout.md#why-no-rule-can-do-that) for a power cut that kills a node.** Both of its stories have B and C start from their disks, with A a member until then.
  It says nothing of the row's first case, in which A is down, B keeps running and C restarts. B and C were a working majority without A, and could have taken its vote away. The manual has the administrator do just that,
  by removing A first. Doing it automatically has a price: A could not stand in for B or C until it had its vote back.

## Documents that disagreed

| Id | Subject | Outcome |
|---|---|---|
| D1 | Upgrades | Agreed already: operations.md points to upgrades.md |
| D2 | Stale editors | conflicts.md was unclear, and now agrees with semantics.md. An editor that knew an earlier version left a copy after merely opening the new one, and after a restart (`restart-forgets-stale-editor`) |
| D3 | Programs that read nothing | The product falls short of P4 as promises.md words it: K1 |
| D4 | Refusals | The product falls short of P6: W10, W13, K151 |
| D5 | Marks | The breaches that it names are fixed (K7, K23, K44, K73). Others still break P10 (K26, K36, K146) and P32 (K5, K152) |
| D6 | Root's versions | Agreed already, by the fix of K7 |
| D7 | A full disk | history.md now names root, and operations.md the protected versions |
| D8 | A site that is away | operations.md now counts old versions too |
| D9 | `wait` | The product falls short of P17 (N5), and operations.md says so |
| D10 | Restarts | The product falls short of P12 and P22 (K68), and site.md says so |
| D11 | Fresh saves | content.md now has the 15 s before link-up, as the code does |
| D12 | Lost or missing | site.md and operations.md now tell them apart: a save is missing if word of it had left |
| D13 | `/health` | monitoring.md now names the three alarms that the code excepts |
| D14 | `import` | It lists flags that an archive records. Its silence on hard links and other flags falls short of P36, and moving-in.md says so |
| D15 | Directory times | The changelog now admits K102 |
| D16 | A running program | Both were true: the file is new, and the program runs on. The changelog now says so |
| D17 | Sent once | content.md speaks of a save's bytes, and performance.md of all packets. content.md now says so. Whether that explains the whole excess was not checked |
| D18 | Every version | The product falls short of P32 (K5), and history.md says so |
