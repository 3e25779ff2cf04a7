# What the documents admitted at 0e48e28

A review of that commit found 43 limits that break a promise, and 24 statements that were false. This is where each went, by somebody who wrote none of the fixes.
Each bug's own file says whether it is fixed, and names its test. What the fault tests excused is in [excuses.md](excuses.md).

## The limits

| | Limit | Where it went |
|---|---|---|
| 1 | Two sites each delete "the copy" | [deleting-the-copy-at-two-sites-deletes-the-file](bugs/deleting-the-copy-at-two-sites-deletes-the-file.md), [settling-by-hand-loses-both-versions](bugs/settling-by-hand-loses-both-versions.md) |
| 2 | A slow save is a move | [pause-in-a-save-sends-edit-to-backup](bugs/pause-in-a-save-sends-edit-to-backup.md), [slow-program-sends-edit-to-backup](bugs/slow-program-sends-edit-to-backup.md), [slow-stale-editor-leaves-no-copy](bugs/slow-stale-editor-leaves-no-copy.md) |
| 3 | A silent node loses its locks, and its programs go on | [paused-node-undoes-sqlite-commits](bugs/paused-node-undoes-sqlite-commits.md), [lock-file-holder-saves-after-losing-lock](bugs/lock-file-holder-saves-after-losing-lock.md), [pause-removes-exclusive-lock-file](bugs/pause-removes-exclusive-lock-file.md) |
| 4 | A restored site deletes what it takes for twins | [That code is gone](lost-saves.md#withdrawing-has-gone). The simulator keeps the histories that lost saves. |
| 5 | An old disk from when the site had one node | [old-first-disk-serves-alone-after-boot](bugs/old-first-disk-serves-alone-after-boot.md), [old-disk-of-replaced-node-runs-as-twin](bugs/old-disk-of-replaced-node-runs-as-twin.md), [old-disk-overrules-healthy-majority](bugs/old-disk-overrules-healthy-majority.md), [old-disk-apart-confirms-saves-in-vain](bugs/old-disk-apart-confirms-saves-in-vain.md) |
| 6 | A joining node is ahead of the voters | [power-cut-while-a-node-joins-forks-the-site](bugs/power-cut-while-a-node-joins-forks-the-site.md) |
| 7 | A flipped bit passes for the end of a log | [flipped-bit-in-journal-changes-tree](bugs/flipped-bit-in-journal-changes-tree.md), [damaged-unapplied-entry-stops-lone-node](bugs/damaged-unapplied-entry-stops-lone-node.md) |
| 8 | The stale editor is forgotten | [restart-forgets-stale-editor](bugs/restart-forgets-stale-editor.md), [many-names-forget-stale-editor](bugs/many-names-forget-stale-editor.md), [samba-reconnect-forgets-stale-editor](bugs/samba-reconnect-forgets-stale-editor.md) |
| 9 | A clean stop loses staged writes | [open-log-lost-on-clean-stop](bugs/open-log-lost-on-clean-stop.md) |
| 10 | A clock's jump ends the history | [clock-jump-destroys-history](bugs/clock-jump-destroys-history.md) |
| 11 | A new node gets no old versions | [replacing-a-node-loses-history](bugs/replacing-a-node-loses-history.md) |
| 12 | A new file goes with its site, with no record | [retiring-deletes-committed-file](bugs/retiring-deletes-committed-file.md), [retiring-deletes-renamed-file](bugs/retiring-deletes-renamed-file.md), [lost-new-file-leaves-no-record](bugs/lost-new-file-leaves-no-record.md) |
| 13 | Mappings | [mapping-undoes-synced-writes](bugs/mapping-undoes-synced-writes.md), [mapping-undoes-another-nodes-writes](bugs/mapping-undoes-another-nodes-writes.md), [unlock-skips-mapped-pages](bugs/unlock-skips-mapped-pages.md) |
| 14 | A refused save empties its file | [refused-save-empties-file](bugs/refused-save-empties-file.md), [bystander-saves-truncation](bugs/bystander-saves-truncation.md) |
| 15 | A restored site finishes half a save | `tests/defects/admitted/restored-site-finishes-half-a-save.sh`, and [restored-site-moves-drawing-to-its-backup](bugs/restored-site-moves-drawing-to-its-backup.md) |
| 16 | `recover` splits a site | [returning-node-bars-recovered-site](bugs/returning-node-bars-recovered-site.md), [superseded-site-confirms-saves](bugs/superseded-site-confirms-saves.md) |
| 17 | The rescue at a retired site | [rescue-leaves-out-names](bugs/rescue-leaves-out-names.md), [rescue-at-retired-primary-finds-nothing](bugs/rescue-at-retired-primary-finds-nothing.md), [rescue-exposes-private-files](bugs/rescue-exposes-private-files.md), [retired-site-confirms-saves](bugs/retired-site-confirms-saves.md) |
| 18 | A backup from before the retention | [old-backup-brings-deleted-file-back](bugs/old-backup-brings-deleted-file-back.md), [old-backup-keeps-forgotten-file-in-vain](bugs/old-backup-keeps-forgotten-file-in-vain.md) |
| 19 | Simulated histories fail | Those histories are tests in `crates/sim/tests/histories`. [New seeds](simulation.md#open) have found others. |
| 20 | An open file misses a change | [paused-node-reads-old-version](bugs/paused-node-reads-old-version.md), [paused-node-overwrites-saved-line](bugs/paused-node-overwrites-saved-line.md), [sendfile-reads-old-version](bugs/sendfile-reads-old-version.md), [paused-node-sends-old-version](bugs/paused-node-sends-old-version.md) |
| 21 | `..` is the old parent | [dot-dot-leads-to-the-old-parent](bugs/dot-dot-leads-to-the-old-parent.md) |
| 22 | A refused write is read back | [refused-write-is-read-back](bugs/refused-write-is-read-back.md) |
| 23 | Directory locks and `XATTR_CREATE` hold on one node | [directory-lock-holds-on-one-node](bugs/directory-lock-holds-on-one-node.md), [xattr-create-succeeds-twice](bugs/xattr-create-succeeds-twice.md) |
| 24 | A busy backup leaves copies | [busy-backup-brings-deleted-file-back](bugs/busy-backup-brings-deleted-file-back.md), [busy-backup-recovers-forgotten-file](bugs/busy-backup-recovers-forgotten-file.md), [busy-backup-copies-open-database](bugs/busy-backup-copies-open-database.md) |
| 25 | A deleted file's reads fail after two minutes | [open-deleted-file-loses-its-bytes](bugs/open-deleted-file-loses-its-bytes.md) |
| 26 | A commit between two renames shows a version twice | [commit-between-renames-shows-version-twice](bugs/commit-between-renames-shows-version-twice.md) |
| 27 | A fork stays | [second-takeover-leaves-two-primaries](bugs/second-takeover-leaves-two-primaries.md), [restored-former-primary-never-rejoins](bugs/restored-former-primary-never-rejoins.md) |
| 28 | An old site catches up only from the primary | [One way back](rejoining.md); `a_former_primary_that_is_restored_from_before_the_log_rejoins_by_way_of_any_site` |
| 29 | A file stays `incoming` while a member is away | [absent-vessel-withholds-committed-file](bugs/absent-vessel-withholds-committed-file.md), [recover-without-the-bytes-holds-up-the-fleet](bugs/recover-without-the-bytes-holds-up-the-fleet.md) |
| 30 | A node stops when its reserve is spent | [attributes-wedge-node](bugs/attributes-wedge-node.md), [deleting-attributes-wedges-node](bugs/deleting-attributes-wedges-node.md), [lock-ranges-wedge-node](bugs/lock-ranges-wedge-node.md). **Left:** beside another program that keeps the disk full, it [still waits for room](../docs/content.md#limits). |
| 31 | A killed node never dies | [killed-node-never-dies](bugs/killed-node-never-dies.md) |
| 32 | An open file withholds its save | [open-file-withholds-its-save](bugs/open-file-withholds-its-save.md) |
| 33 | Memory had not levelled off | **Left, with no test.** The soak has not been run again. |
| 34 | A lost lock refuses everybody's saves | [lost-lock-refuses-everybodys-saves](bugs/lost-lock-refuses-everybodys-saves.md) |
| 35 | Reclaiming in a large tree | [slow-sweep-refuses-save](bugs/slow-sweep-refuses-save.md), [large-store-keeps-dead-blobs](bugs/large-store-keeps-dead-blobs.md) |
| 36 | `ESTALE` | [calls-fail-with-estale](bugs/calls-fail-with-estale.md) |
| 37 | Whoever may change a file reads its past | [history-after-replacing](bugs/history-after-replacing.md) |
| 38 | A removed access list opens a file | [removed-access-list-opens-file-to-group](bugs/removed-access-list-opens-file-to-group.md) |
| 39 | A revoked site's key signs entries | [revoked-site-signs-entries-in-a-bundle](bugs/revoked-site-signs-entries-in-a-bundle.md). And [member-passes-on-revoked-entries](bugs/member-passes-on-revoked-entries.md). |
| 40 | The authority cannot be replaced | [former-primary-cannot-be-revoked](bugs/former-primary-cannot-be-revoked.md) |
| 41 | A restored site honours used tokens | [restored-site-honours-used-token](bugs/restored-site-honours-used-token.md), [cut-off-restored-site-honours-used-token](bugs/cut-off-restored-site-honours-used-token.md) |
| 42 | The console's key | [console-key-to-local-user](bugs/console-key-to-local-user.md). **Left:** the console is not encrypted. |
| 43 | A file that spans two disks of a bundle | [bundle-loses-file-between-disks](bugs/bundle-loses-file-between-disks.md) |

## The statements

| | It said | Now |
|---|---|---|
| 1, 6, 7, 12 | A save is never lost, never forks as `.bak`, and a refusal keeps the file | Limits 1, 2, 3 and 14. The README points to the known issues that still break its promises. |
| 2 | Only a full disk refuses a save | It now names two exceptions: a lost lock, and a site that has been replaced. Confirming those saves would break P13 or P1. |
| 3 | `committed` means that the primary has the bytes | [status-committed-for-unsaved-bytes](bugs/status-committed-for-unsaved-bytes.md), [committed-on-a-damaged-copy](bugs/committed-on-a-damaged-copy.md) |
| 4, 5, 15 | Clocks need not be right; versions are kept for 30 days; replacing a node loses nothing | Limits 10 and 11; [clock-jump-stops-reclaiming](bugs/clock-jump-stops-reclaiming.md), [restore-follows-wrong-clock](bugs/restore-follows-wrong-clock.md), [refused-fallocate-wipes-history](bugs/refused-fallocate-wipes-history.md) |
| 8 | An edit follows a renamed file | [renumbering-misplaces-edit](bugs/renumbering-misplaces-edit.md) |
| 9 | `status` says `incoming` of a new file | [status-of-incoming-new-file](bugs/status-of-incoming-new-file.md) |
| 10, 19, 20, 21, 24 | Sentences that were out of date | Removed or rewritten |
| 11 | Within one site there are no conflicts | The sentence is followed by its exceptions |
| 13 | Nobody learns more than the mount would tell them | Limit 37, and the bugs that P26 is marked with |
| 14 | An old disk needs nothing | Limit 5, and [backup-from-before-a-restore-splits-site](bugs/backup-from-before-a-restore-splits-site.md). `docs/site.md` now says what a disk from when the site had one node needs. |
| 16 | `reset` refuses the primary's only node | [reset-empties-primary-after-handover](bugs/reset-empties-primary-after-handover.md) |
| 17 | Two sites need only reach a third | Limit 28 |
| 18 | A program refuses any format but its own | The number has been raised with each change since. No test notices a change that forgets to. |
| 22 | A save outlasts a damaged disk | Limit 7 |
| 23 | After `wait` all is readable | [wait-skips-files-of-retired-site](bugs/wait-skips-files-of-retired-site.md), [recovered-site-never-fetches-missing-files](bugs/recovered-site-never-fetches-missing-files.md), and limit 32 |
