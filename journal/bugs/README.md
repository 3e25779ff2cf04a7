# Bugs

One file for each. `scripts/index-bugs` writes this index. The open ones are also the README's [known issues](../../README.md#known-issues).

## Tried, and still open (19)

- [crossed-folder-moves-make-return-quadratic](crossed-folder-moves-make-return-quadratic.md): Crossed moves of folders made a return quadratic
- [cut-off-site-gives-away-old-bytes](cut-off-site-gives-away-old-bytes.md): A site that has not heard of an overwrite can give the old bytes away until it does
- [delete-drops-another-sites-attribute](delete-drops-another-sites-attribute.md): Delete drops another sites attribute
- [delete-drops-another-sites-stream](delete-drops-another-sites-stream.md): Delete drops another sites stream
- [first-save-through-duplicate-loses-its-name](first-save-through-duplicate-loses-its-name.md): After a crash, a program's first save through a duplicate is a copy, and the older version has the name
- [full-lone-node-refuses-a-logs-rotation](full-lone-node-refuses-a-logs-rotation.md): On a lone node's full disk, rotating an open log fails
- [hidden-append-by-flag-is-misplaced](hidden-append-by-flag-is-misplaced.md): A node that cannot look at a program puts its appends by `RWF_APPEND` in conflict copies
- [killed-writer-waits-behind-mapping](killed-writer-waits-behind-mapping.md): A writer cannot be killed while a living program's mapping of its file waits for a silent node
- [log-opened-otherwise-stays-at-its-site](log-opened-otherwise-stays-at-its-site.md): A log that was opened with O_TRUNC, or got O_APPEND later, stayed at its site
- [mirror-edits-open-file-whose-source-was-closed](mirror-edits-open-file-whose-source-was-closed.md): A mirror edits an open file whose source has been closed
- [nfs-save-blocks-restore](nfs-save-blocks-restore.md): A file that a workstation has saved through NFS cannot be restored while Ganesha keeps it open
- [one-rename-stops-all-saves](one-rename-stops-all-saves.md): One rename stops all saves
- [open-appender-repeats-its-lines](open-appender-repeats-its-lines.md): A program that keeps a log open can leave its lines in both sides of a conflict
- [paused-node-maps-old-version](paused-node-maps-old-version.md): A mapping on a node that is paused shows an old version
- [programs-directory-lock-holds-on-one-node](programs-directory-lock-holds-on-one-node.md): Two nodes can hold the lock on a directory that no shell has opened
- [samba-never-answers-refused-flush](samba-never-answers-refused-flush.md): Samba never answers a flush that has failed
- [samba-stream-save-goes-with-another-sites-delete](samba-stream-save-goes-with-another-sites-delete.md): Samba stream save goes with another sites delete
- [spool-files-fill-the-disk](spool-files-fill-the-disk.md): Spool files that another user deletes at once are protected as history for seven days, and can fill the disk
- [two-appending-nodes-leave-many-copies](two-appending-nodes-leave-many-copies.md): Two nodes of a site that append quickly beside other sites leave many copies

## Open, and not reached (87)

- [adopting-site-calls-old-commits-tentative](adopting-site-calls-old-commits-tentative.md): After a takeover, a site called old commits `tentative` for a while
- [bind-mount-hides-lost-locks-after-restart](bind-mount-hides-lost-locks-after-restart.md): Bind mount hides lost locks after restart
- [budget-keeps-save-from-capped-office](budget-keeps-save-from-capped-office.md): While the primary is away, a capped office may not ask for the save of a vessel that has a budget
- [busy-folder-queues-opens-and-moves](busy-folder-queues-opens-and-moves.md): A busy folder holds up the moves of users who never touch it
- [closed-descriptors-lock-stays-for-other-nodes](closed-descriptors-lock-stays-for-other-nodes.md): Closed descriptors lock stays for other nodes
- [commit-is-called-before-primary-shows-it](commit-is-called-before-primary-shows-it.md): A site said `committed` of a version that the primary did not yet show
- [conflict-copy-lacks-log-that-was-copied-late](conflict-copy-lacks-log-that-was-copied-late.md): A database that loses its name before its log is copied in is shown without that log
- [conflict-erases-file-from-the-past](conflict-erases-file-from-the-past.md): Conflict erases file from the past
- [conflict-takes-file-out-of-the-past](conflict-takes-file-out-of-the-past.md): Conflict takes file out of the past
- [copied-project-leaves-neither-version](copied-project-leaves-neither-version.md): Copied project leaves neither version
- [crash-undoes-rename-of-growing-file](crash-undoes-rename-of-growing-file.md): Crash undoes rename of growing file
- [crashs-copy-fails-every-backup-restore](crashs-copy-fails-every-backup-restore.md): Crashs copy fails every backup restore
- [dead-waiter-splits-lock](dead-waiter-splits-lock.md): Dead waiter splits lock
- [delete-hangs-behind-fsync-that-waits-for-room](delete-hangs-behind-fsync-that-waits-for-room.md): Delete hangs behind fsync that waits for room
- [deleted-unsaved-file-is-restored-empty](deleted-unsaved-file-is-restored-empty.md): A file that is deleted before its first save is restored empty
- [destructions-command-leaves-ransomwares-names](destructions-command-leaves-ransomwares-names.md): Destructions command leaves ransomwares names
- [escaped-file-opens-on-another-node](escaped-file-opens-on-another-node.md): A file that has left a closed folder can be opened on another node
- [far-chmod-refuses-owners-nfs-save](far-chmod-refuses-owners-nfs-save.md): Another site's chmod refuses the owner's save through NFS
- [fast-clock-spoils-destructions-command](fast-clock-spoils-destructions-command.md): Fast clock spoils destructions command
- [first-node-hangs-before-it-mounts](first-node-hangs-before-it-mounts.md): A new site's first node hung before it had mounted
- [folder-closed-above-open-file-guards-nothing](folder-closed-above-open-file-guards-nothing.md): Closing a folder does not guard a file that is already open in it
- [folder-moved-into-unit-falls-behind](folder-moved-into-unit-falls-behind.md): Folder moved into unit falls behind
- [full-bucket-is-never-freed](full-bucket-is-never-freed.md): Full bucket is never freed
- [gate-that-is-killed-with-its-watchdog-never-ends](gate-that-is-killed-with-its-watchdog-never-ends.md): A gate that is killed with its node and its watchdog can never end
- [installing-the-release-stops-backups](installing-the-release-stops-backups.md): Installing the release stops backups
- [killed-sites-backup-rename-empties-name](killed-sites-backup-rename-empties-name.md): A document's name is empty for a moment at other sites, after its writer's site was killed
- [large-unit-crosses-many-times](large-unit-crosses-many-times.md): Large unit crosses many times
- [libreoffice-cannot-open-guarded-file](libreoffice-cannot-open-guarded-file.md): Libreoffice cannot open guarded file
- [libreoffice-reload-leaves-needless-copy](libreoffice-reload-leaves-needless-copy.md): Reloading in LibreOffice leaves a needless copy
- [lock-losers-close-takes-the-name](lock-losers-close-takes-the-name.md): Lock losers close takes the name
- [locked-file-moved-into-unit-falls-behind](locked-file-moved-into-unit-falls-behind.md): A locked file that is moved into a marked folder falls behind it
- [locked-save-leaves-copy-of-one-part](locked-save-leaves-copy-of-one-part.md): A save under a lock leaves a copy of one part of a shapefile
- [lost-marker-stops-all-reads](lost-marker-stops-all-reads.md): Lost marker stops all reads
- [many-revisions-leave-neither-version](many-revisions-leave-neither-version.md): Many revisions leave neither version
- [merged-folder-is-two-units](merged-folder-is-two-units.md): Merged folder is two units
- [mirror-breaks-git-repository](mirror-breaks-git-repository.md): Mirror breaks git repository
- [mirror-deletes-from-hidden-folder-of-cleared-one](mirror-deletes-from-hidden-folder-of-cleared-one.md): A mirror deletes from a hidden folder of a cleared one
- [moved-folder-comes-back-empty](moved-folder-comes-back-empty.md): Moved folder comes back empty
- [new-leaders-at-both-ends-never-link](new-leaders-at-both-ends-never-link.md): Two sites never link if each is led by a node that the other has not heard of
- [nfs-change-of-case-is-skipped](nfs-change-of-case-is-skipped.md): Nfs change of case is skipped
- [nfs-listing-of-busy-folder-fails](nfs-listing-of-busy-folder-fails.md): Through NFS, listing a folder failed if a file in it was deleted meanwhile
- [nfs-listing-skips-and-repeats-names](nfs-listing-skips-and-repeats-names.md): Through NFS, the listing of a busy folder left names out and repeated others
- [nodes-of-two-releases-disagree-on-a-name](nodes-of-two-releases-disagree-on-a-name.md): Nodes of two releases disagree on a name
- [one-lost-nfs-lock-stops-all-workstations](one-lost-nfs-lock-stops-all-workstations.md): One workstation's lost NFS lock makes every workstation's changes fail
- [other-nodes-reader-follows-file-into-closed-folder](other-nodes-reader-follows-file-into-closed-folder.md): A reader on another node follows a file back into its closed folder
- [parallel-copies-stall-others-reads](parallel-copies-stall-others-reads.md): Many large copies at once stall other users' reads
- [pause-gives-name-to-lock-losers-half](pause-gives-name-to-lock-losers-half.md): Pause gives name to lock losers half
- [paused-nodes-overwritten-stream-is-opened-up](paused-nodes-overwritten-stream-is-opened-up.md): A stream that a paused node's client is overwriting is opened up with its file
- [quota-query-drops-all-open-files](quota-query-drops-all-open-files.md): Quota query drops all open files
- [recovered-node-reports-damaged-history](recovered-node-reports-damaged-history.md): A node that has outlived its majority raises `damaged-history`
- [recycle-bin-keeps-nothing](recycle-bin-keeps-nothing.md): Recycle bin keeps nothing
- [rename-brings-settled-copy-back](rename-brings-settled-copy-back.md): Rename brings settled copy back
- [rename-keeps-escaped-file-in-the-open](rename-keeps-escaped-file-in-the-open.md): A rename keeps a file in the open that has left a closed folder
- [renamed-database-leaves-its-log-behind](renamed-database-leaves-its-log-behind.md): A database that another site renames is parted from the log that was copied in with it
- [renaming-original-takes-copys-commit-back](renaming-original-takes-copys-commit-back.md): Renaming original takes copys commit back
- [restart-forgets-daemons-description-lock](restart-forgets-daemons-description-lock.md): Restart forgets daemons description lock
- [restart-forgets-directory-lock](restart-forgets-directory-lock.md): Restart forgets directory lock
- [restart-forgets-exclusive-lock-file](restart-forgets-exclusive-lock-file.md): Restart forgets exclusive lock file
- [restored-database-lacks-its-copied-log](restored-database-lacks-its-copied-log.md): A database that is restored by name lacks the log that was copied in with it
- [restored-site-brings-old-name-back](restored-site-brings-old-name-back.md): A site that was restored while cut off brought an old name back
- [return-fills-disk-and-refuses-saves](return-fills-disk-and-refuses-saves.md): Return fills disk and refuses saves
- [rotten-old-version-keeps-node-from-being-replaced](rotten-old-version-keeps-node-from-being-replaced.md): Rotten old version keeps node from being replaced
- [samba-dead-overwriter-undoes-later-save](samba-dead-overwriter-undoes-later-save.md): Samba dead overwriter undoes later save
- [samba-dead-uploader-takes-finished-files-name](samba-dead-uploader-takes-finished-files-name.md): Samba dead uploader takes finished files name
- [samba-delete-at-paused-node-takes-later-save](samba-delete-at-paused-node-takes-later-save.md): Samba delete at paused node takes later save
- [samba-unlock-gives-half-a-save-the-name](samba-unlock-gives-half-a-save-the-name.md): Samba unlock gives half a save the name
- [scratch-file-is-refused-with-room-to-spare](scratch-file-is-refused-with-room-to-spare.md): Scratch file is refused with room to spare
- [second-delete-changes-the-past](second-delete-changes-the-past.md): Second delete changes the past
- [second-delivery-repeats-unfinished-copy](second-delivery-repeats-unfinished-copy.md): A node that delivers twice leaves two copies of an unfinished rewrite
- [second-node-ignores-lone-nodes-directory-lock](second-node-ignores-lone-nodes-directory-lock.md): Second node ignores lone nodes directory lock
- [shell-works-on-in-folder-moved-out](shell-works-on-in-folder-moved-out.md): A shell works on in a folder that another site has moved out of a private one
- [simulated-locked-file-loses-commit-on-full-primary](simulated-locked-file-loses-commit-on-full-primary.md): Simulated locked file loses commit on full primary
- [simulated-log-beside-derived-name-is-misjudged](simulated-log-beside-derived-name-is-misjudged.md): In the simulator, a log beside a conflict copy has a record or a name that the checks do not expect
- [simulated-name-is-empty-while-bytes-cross](simulated-name-is-empty-while-bytes-cross.md): In the simulator, a name is empty while the bytes of its file cross
- [simulated-passing-backup-takes-anothers-name](simulated-passing-backup-takes-anothers-name.md): A backup that an editor is about to remove takes the name of another site's
- [simulated-rare-seeds-break-checks](simulated-rare-seeds-break-checks.md): In the simulator, rare seeds break other checks
- [simulated-renames-leave-unexpected-copy](simulated-renames-leave-unexpected-copy.md): In the simulator, renames around a file that somebody has read leave an unexpected copy
- [simulated-save-through-renamed-temporary-file-makes-copy](simulated-save-through-renamed-temporary-file-makes-copy.md): In the simulator, a save through a handle on a temporary file makes a needless copy once that has been renamed over the document
- [sqlite-gives-up-behind-long-turn](sqlite-gives-up-behind-long-turn.md): SQLite gives up on a database that another node has open for over 17 s, whatever its timeout
- [staged-write-takes-time-back](staged-write-takes-time-back.md): Staged write takes time back
- [stale-editor-that-reads-own-header-back-leaves-no-copy](stale-editor-that-reads-own-header-back-leaves-no-copy.md): A stale editor that reads its own header back leaves no copy
- [survivors-saves-go-to-dead-nodes-copy](survivors-saves-go-to-dead-nodes-copy.md): Survivors saves go to dead nodes copy
- [tests-that-failed-now-and-then](tests-that-failed-now-and-then.md): The promise checker's short seeds failed now and then, and kept every fix from landing
- [undoing-a-restore-finds-no-conflict-copy](undoing-a-restore-finds-no-conflict-copy.md): Undoing a restore finds no conflict copy
- [unit-below-its-level-says-it-holds](unit-below-its-level-says-it-holds.md): Unit below its level says it holds
- [unreadable-object-is-never-repaired](unreadable-object-is-never-repaired.md): Unreadable object is never repaired
- [vessel-waits-for-file-that-offices-have](vessel-waits-for-file-that-offices-have.md): A vessel did not fetch a small file that both of its linked offices had

## Fixed (1065)

- [abandoned-new-node-makes-reads-hang](abandoned-new-node-makes-reads-hang.md): A read of a damaged block waited for a new node that had died
- [absent-vessel-withholds-committed-file](absent-vessel-withholds-committed-file.md): A committed file never came while a vessel held a newer version
- [absent-vessels-edit-hides-offices-moves](absent-vessels-edit-hides-offices-moves.md): A vessel that leaves before its bytes have arrived hides the offices' moves and deletes of those files
- [absent-vessels-log-hides-offices-database](absent-vessels-log-hides-offices-database.md): An absent vessel's log hid an office's save of the database
- [absent-vessels-log-keeps-database-open](absent-vessels-log-keeps-database-open.md): An absent vessel's log kept a database readable after `chmod`
- [absent-vessels-winner-hides-offices-saves](absent-vessels-winner-hides-offices-saves.md): An overlap aboard an absent vessel hid an office's saves of the file
- [absent-vessels-zip-hides-offices-deletes](absent-vessels-zip-hides-offices-deletes.md): An absent vessel's archive hid an office's deletes
- [address-cannot-be-changed](address-cannot-be-changed.md): A node's address could not be changed
- [adopted-preview-lacks-its-backup](adopted-preview-lacks-its-backup.md): A preview that was adopted lacked the backup which its site had made
- [adoption-hides-file-that-became-a-backup](adoption-hides-file-that-became-a-backup.md): A site that adopted a state showed a file nowhere until its backup had landed
- [another-users-move-makes-backup-another-file](another-users-move-makes-backup-another-file.md): Another user's move made a fresh backup another file
- [append-gives-half-a-rewrite-the-name](append-gives-half-a-rewrite-the-name.md): Another node's append gave half a rewrite the name
- [append-hides-unseen-version](append-hides-unseen-version.md): An append hid that a program had not seen another site's version
- [append-takes-name-from-rewritten-file](append-takes-name-from-rewritten-file.md): An append put a corrected file aside
- [appender-publishes-half-an-update](appender-publishes-half-an-update.md): Appending to a file that another node was updating sent the half to other sites
- [appends-overwritten](appends-overwritten.md): Appends through `RWF_APPEND` overwrote each other across nodes
- [appends-torn](appends-torn.md): One long append was cut in two by another node's
- [archive-keeps-stale-git-branch](archive-keeps-stale-git-branch.md): A commit leaves its branch while an unrelated archive crosses the link
- [archive-mixes-removed-folder-into-its-successor](archive-mixes-removed-folder-into-its-successor.md): A removed folder's files show in the folder that replaces it
- [archived-database-blocks-its-successor](archived-database-blocks-its-successor.md): An archived database blocks its successor
- [asynchronous-append-is-scrambled](asynchronous-append-is-scrambled.md): A long append through `io_uring` landed in the wrong order
- [attached-databases-journal-undoes-another-sites-commit](attached-databases-journal-undoes-another-sites-commit.md): The journal of an attached database undid another site's commit
- [attributes-wedge-node](attributes-wedge-node.md): Extended attributes spent a full disk's reserve, and the node stopped
- [background-step-publishes-half-its-jobs-output](background-step-publishes-half-its-jobs-output.md): A job's background step sent half of the job's output to other sites
- [backup-drops-history-in-a-short-cut](backup-drops-history-in-a-short-cut.md): A short cut made a backup leave out history in silence
- [backup-fails-for-ever-after-lost-save](backup-fails-for-ever-after-lost-save.md): After one lost save, every backup failed
- [backup-forgets-damaged-history-after-restart](backup-forgets-damaged-history-after-restart.md): A backup is silent on damaged history after a second restart
- [backup-from-before-a-restore-splits-site](backup-from-before-a-restore-splits-site.md): A node's backup from before a restore kept its own tree
- [backup-gives-half-a-rewrite-the-name](backup-gives-half-a-rewrite-the-name.md): A backup gave back half a rewrite in place of the saved file
- [backup-is-closed-again-by-later-rename](backup-is-closed-again-by-later-rename.md): A backup that its owner has opened is closed again
- [backup-keeps-failing-for-damaged-save](backup-keeps-failing-for-damaged-save.md): Backups keep failing for a damaged save that has been made again
- [backup-leaves-out-damaged-history-in-silence](backup-leaves-out-damaged-history-in-silence.md): A backup left out a damaged deleted file without a word
- [backup-leaves-out-history-fetched-since](backup-leaves-out-history-fetched-since.md): A backup left out history that the site had fetched since the last
- [backup-leaves-out-missing-save-in-silence](backup-leaves-out-missing-save-in-silence.md): A backup dropped a save that its site had lost, and succeeded
- [backup-of-edited-version-hides-file](backup-of-edited-version-hides-file.md): A file was out of sight when a later version became a backup, and was also saved over
- [backup-of-running-node-commits-missing-bytes](backup-of-running-node-commits-missing-bytes.md): A backup that was copied from a running node called files committed that had no bytes
- [backup-outside-tree-passes-for-reading](backup-outside-tree-passes-for-reading.md): An editor that first copies the file to a backup outside the tree, as LibreOffice does, saves over another site's version with no copy
- [backup-passes-over-vanished-old-version](backup-passes-over-vanished-old-version.md): A backup left out a vanished old version in silence
- [backup-restore-leaves-empty-files-and-succeeds](backup-restore-leaves-empty-files-and-succeeds.md): A restore into the mount left empty files, and succeeded
- [backup-restore-stops-at-lost-and-found](backup-restore-stops-at-lost-and-found.md): A restore onto a new file system stopped at `lost+found`
- [backup-restored-in-place-commits-missing-bytes](backup-restored-in-place-commits-missing-bytes.md): A backup of a running node that is restored in place calls files committed that have no bytes
- [backup-restores-database-apart-from-its-log](backup-restores-database-apart-from-its-log.md): A database restored by another spelling lacks its last commits
- [backup-restores-database-without-its-log](backup-restores-database-without-its-log.md): A database that was restored by its path lacked its commits
- [bad-sector-hides-whole-of-last-save](bad-sector-hides-whole-of-last-save.md): One bad sector hides the whole of a recent save
- [bad-sector-loses-unsent-save](bad-sector-loses-unsent-save.md): One bad sector loses its part of a lone node's save
- [bad-sector-stops-node](bad-sector-stops-node.md): One sector of a pack that could not be read kept a node from starting
- [bare-mount-point-takes-saves](bare-mount-point-takes-saves.md): Files that are saved at the bare mount point are in no tree
- [blank-sector-passes-for-torn-write](blank-sector-passes-for-torn-write.md): A lone node took a blank sector at the end of its log for a write that was cut short
- [broken-recreation-undoes-earlier-save](broken-recreation-undoes-earlier-save.md): A refused save by delete and create put back an older version than the one it had deleted
- [broken-rewrite-undoes-earlier-save](broken-rewrite-undoes-earlier-save.md): A refused save by Vim put back an older version than the one it was replacing
- [broken-save-after-another-takes-edit-along](broken-save-after-another-takes-edit-along.md): A save that broke off just after another took another site's edit to the backup's name
- [broken-save-strands-edit](broken-save-strands-edit.md): An edit follows a file to its backup, and is deleted there while the real name stays empty
- [broken-slow-save-leaves-edit-under-backups-name](broken-slow-save-leaves-edit-under-backups-name.md): An edit that met a slow save which broke off had no copy under its own name
- [bucket-compaction-outruns-the-backup](bucket-compaction-outruns-the-backup.md): Compaction took a file out of the bucket, and a restored backup then lacked it
- [bucket-node-restored-from-backup-loses-old-files](bucket-node-restored-from-backup-loses-old-files.md): A node restored from a backup lost old files that its bucket still had
- [bucket-outage-hangs-long-save](bucket-outage-hangs-long-save.md): A bucket's outage hung the second half of a long save
- [bucket-outage-hangs-save-under-way](bucket-outage-hangs-save-under-way.md): A bucket's outage hung a large save that was under way
- [bucket-outage-stops-all-incoming](bucket-outage-stops-all-incoming.md): One edit that needed the bucket stopped all incoming files
- [bucket-outage-stops-all-outgoing](bucket-outage-stops-all-outgoing.md): One ask that needed the bucket stopped all that a link sent
- [bucket-outage-stops-saves](bucket-outage-stops-saves.md): Reads that waited for a bucket took every thread, and saves stopped
- [bundle-leaves-out-latest-saves](bundle-leaves-out-latest-saves.md): A bundle left out the latest saves without a word
- [bundle-loses-file-between-disks](bundle-loses-file-between-disks.md): The start of a file was reclaimed between two disks of a bundle
- [bundle-out-of-order-fails-silently](bundle-out-of-order-fails-silently.md): Disks that were applied out of order left a file out, with success
- [bundle-repeats-part-number-after-power-loss](bundle-repeats-part-number-after-power-loss.md): A bundle that met a power cut never delivered some files
- [bundle-resumed-lacks-changed-files](bundle-resumed-lacks-changed-files.md): A resumed export had a changed file's entry without its bytes
- [bundle-since-leaves-out-incoming-files](bundle-since-leaves-out-incoming-files.md): `--since` with the number from `status` left out the very files that the site lacked
- [bundle-since-leaves-out-missing-version](bundle-since-leaves-out-missing-version.md): A bundle made with `--since` did not bring a missing version
- [bundle-with-pipe-blocks-all-bundles](bundle-with-pipe-blocks-all-bundles.md): A named pipe on a bundle's disk blocked all bundles until a restart
- [busy-backup-brings-deleted-file-back](busy-backup-brings-deleted-file-back.md): Restoring a backup that was taken just after a change makes that change again
- [busy-backup-copies-open-database](busy-backup-copies-open-database.md): A database that was open in a backup got a conflict copy with the same bytes
- [busy-backup-recovers-forgotten-file](busy-backup-recovers-forgotten-file.md): Restoring a backup that was taken just after a save puts a forgotten file in `Recovered/`
- [busy-file-hides-its-old-versions](busy-file-hides-its-old-versions.md): A version cannot be restored after 10,000 later saves
- [busy-file-makes-return-quadratic](busy-file-makes-return-quadratic.md): A busy file made a return quadratic
- [busy-node-sends-old-version](busy-node-sends-old-version.md): `sendfile` can miss another node's save while its own node keeps saving that file
- [busy-node-strands-program-in-moved-directory](busy-node-strands-program-in-moved-directory.md): A program got `ESTALE` for good if its directory was moved out of a busy parent
- [bystander-saves-truncation](bystander-saves-truncation.md): Another program's close published a truncation as an empty file
- [bystanders-fsync-publishes-half-a-transaction](bystanders-fsync-publishes-half-a-transaction.md): Another program's `fsync` sent half a transaction to other sites
- [calls-fail-with-estale](calls-fail-with-estale.md): `chmod` and `O_CREAT` could fail with `ESTALE`
- [catch-up-time-counts-files-that-wait](catch-up-time-counts-files-that-wait.md): The forecast of a catch-up counted files that a rule holds back
- [change-of-case-is-skipped-under-namesake](change-of-case-is-skipped-under-namesake.md): A rename that only changes case does nothing beneath a directory of the new spelling
- [changing-nodes-under-load-loses-saves](changing-nodes-under-load-loses-saves.md): Growing, replacing and shrinking a site under load lost its history
- [checker-did-not-know-a-stopped-patch](checker-did-not-know-a-stopped-patch.md): The checker took half a patch, set aside by a clean stop, for a torn file
- [checker-forgot-that-a-lost-node-was-killed](checker-forgot-that-a-lost-node-was-killed.md): The checker forgot that a disaster had killed the node that it loses
- [checker-ignored-close-after-refused-fsync](checker-ignored-close-after-refused-fsync.md): The promise checker called a version lost that a successful `close` had replaced
- [checker-took-three-logs-for-one-file](checker-took-three-logs-for-one-file.md): The checker took a site's three open logs for one file
- [chmod-misses-marked-file-of-last-release](chmod-misses-marked-file-of-last-release.md): A `chmod` misses the marked file that the last release has made
- [chmod-outruns-staged-writes](chmod-outruns-staged-writes.md): A `chmod` opened up the private bytes that had just been overwritten
- [chmod-takes-over-authorship](chmod-takes-over-authorship.md): A `chmod` took over the authorship of a version
- [chmod-turns-removed-lists-mask-into-rights](chmod-turns-removed-lists-mask-into-rights.md): If `setfacl -b` meets another site's `chmod`, the old list's mask can become the group's rights
- [chown-outruns-silent-node](chown-outruns-silent-node.md): A file's new owner read bytes that were written over on a node that cannot save
- [chown-to-self-takes-members-part](chown-to-self-takes-members-part.md): The shown owner of a group's merged folder can take another member's part with `chown`
- [clean-stop-panics-at-unlock](clean-stop-panics-at-unlock.md): A node panicked as it was stopped
- [clock-jump-destroys-history](clock-jump-destroys-history.md): A clock that jumped ahead at the primary destroyed the history everywhere
- [clock-jump-stops-reclaiming](clock-jump-stops-reclaiming.md): A clock that was briefly ahead stopped the fleet from dropping history
- [closed-files-lock-passes-to-next-open](closed-files-lock-passes-to-next-open.md): A closed file's lock passed to the next open
- [closed-piece-keeps-its-room](closed-piece-keeps-its-room.md): A save is refused while packs keep room that they do not use
- [closed-root-cuts-hidden-appends](closed-root-cuts-hidden-appends.md): A node that may neither trace programs nor enter the root cuts long appends
- [colleagues-slow-save-hides-unseen-version](colleagues-slow-save-hides-unseen-version.md): A colleague's file that is moved to a name hides another site's version from a stale editor
- [commands-misread-symbolic-links](commands-misread-symbolic-links.md): Commands took a path through a symbolic link for another path
- [commit-between-renames-shows-version-twice](commit-between-renames-shows-version-twice.md): A commit between the steps of a save showed one version twice
- [committed-on-a-damaged-copy](committed-on-a-damaged-copy.md): A file was `committed` on a copy that had rotted
- [compaction-deletes-what-it-could-not-read](compaction-deletes-what-it-could-not-read.md): Compaction deleted a pack with a blob that it had not copied
- [compressible-attributes-wedge-node](compressible-attributes-wedge-node.md): Deleting files whose large attributes compress well stopped a full node
- [confirmed-dos-attributes-go-with-a-drop](confirmed-dos-attributes-go-with-a-drop.md): DOS attributes went with a drop, though their bytes stayed
- [conflict-saves-abort-site](conflict-saves-abort-site.md): Three ordinary saves crashed every node of a site, for good
- [conflicts-misses-other-spelling](conflicts-misses-other-spelling.md): `conflicts` and `resolve` missed a path that was spelt in another case
- [conflicts-of-large-return-cannot-be-listed](conflicts-of-large-return-cannot-be-listed.md): With 200,000 conflicts, `hawser conflicts` listed none
- [console-calls-backlog-nothing](console-calls-backlog-nothing.md): The console said "nothing" of files that were on their way
- [console-key-to-local-user](console-key-to-local-user.md): A local user could take the console's key
- [console-page-goes-stale-or-leads-nowhere](console-page-goes-stale-or-leads-nowhere.md): A page stopped changing, and a badge or a refusal did not lead to its file
- [console-replaces-save-that-it-never-showed](console-replaces-save-that-it-never-showed.md): The console replaced a save that it had not shown
- [copied-database-lands-before-its-journal](copied-database-lands-before-its-journal.md): A database that is copied in can arrive before its log, and lack commits meanwhile
- [copied-lock-file-guards-closed-drawing](copied-lock-file-guards-closed-drawing.md): A copied lock file guarded a drawing that nobody had open
- [copied-log-goes-into-another-sites-database](copied-log-goes-into-another-sites-database.md): A log that is copied in goes into another site's database
- [copied-log-outlives-its-deleted-conflict-copy](copied-log-outlives-its-deleted-conflict-copy.md): A copied log outlives its deleted conflict copy, and goes into the other side
- [copy-moved-over-file-leaves-that-name-missing](copy-moved-over-file-leaves-that-name-missing.md): A file that a conflict copy had replaced was missing
- [copy-of-a-copy-has-no-record](copy-of-a-copy-has-no-record.md): A file had a conflict copy's name, and no conflict listed it
- [copying-to-a-backup-passes-for-reading](copying-to-a-backup-passes-for-reading.md): An editor that copies the file to a backup overwrites an unseen version without a trace
- [crash-after-delete-and-create-leaves-no-file](crash-after-delete-and-create-leaves-no-file.md): A crash in a save by delete and create leaves no file
- [crash-after-directory-sync-publishes-empty-file](crash-after-directory-sync-publishes-empty-file.md): A crash after the sync of a directory gives every site an empty file that nobody saved
- [crash-brings-rotated-log-back-over-its-successor](crash-brings-rotated-log-back-over-its-successor.md): If a node crashes just after a log is rotated, and the new one was not opened to append, both names have the old lines
- [crash-brings-rotated-log-back](crash-brings-rotated-log-back.md): After a crash during `logrotate`, the old lines were under both names
- [crash-copies-log-into-conflict-copy](crash-copies-log-into-conflict-copy.md): After a crash, a database's log was copied into its conflict copy
- [crash-in-rewrite-drops-confirmed-attribute](crash-in-rewrite-drops-confirmed-attribute.md): A crash during a rewrite dropped an extended attribute that had been confirmed
- [crash-swaps-file-and-copy](crash-swaps-file-and-copy.md): After a crash in a stale editor's save, a file and its copy change places
- [crash-undoes-confirmed-delete](crash-undoes-confirmed-delete.md): A crash undid a synced delete if the name was then made again within 2 s
- [crash-undoes-synced-removals](crash-undoes-synced-removals.md): A crash undoes a synced delete if its successor was open already, or is durable in part
- [crossed-links-close-each-other-beside-twins](crossed-links-close-each-other-beside-twins.md): The copy of a site that stays gets no link after its twin is switched off
- [cut-off-node-copies-to-old-end](cut-off-node-copies-to-old-end.md): On a node that was cut off, one `copy_file_range` stopped at the file's old end
- [cut-off-node-maps-old-version](cut-off-node-maps-old-version.md): A mapping on a running node that had no lease showed an old version
- [cut-off-node-sends-old-version](cut-off-node-sends-old-version.md): `sendfile` on a node that is cut off sends an old version
- [cut-off-restored-site-honours-used-token](cut-off-restored-site-honours-used-token.md): A restored site that can reach no other honours a used token
- [damage-beyond-a-thousand-files-blocks-waits](damage-beyond-a-thousand-files-blocks-waits.md): With over 1,000 damaged files that were never sent, `wait` does not return
- [damage-met-by-a-follower-is-not-repaired](damage-met-by-a-follower-is-not-repaired.md): Damage that a follower met was not fetched from another site
- [damaged-file-holds-up-delivery](damaged-file-holds-up-delivery.md): One damaged file on an old disk kept all of its saves from being delivered
- [damaged-node-on-full-disk-never-returns](damaged-node-on-full-disk-never-returns.md): A node with damaged metadata and a nearly full disk never catches up
- [damaged-old-version-blocks-wait-behind-pause](damaged-old-version-blocks-wait-behind-pause.md): A damaged old version blocks `wait` behind a pause
- [damaged-pruning-note-stops-all-backups](damaged-pruning-note-stops-all-backups.md): A damaged note of pruning failed every later backup
- [damaged-save-at-primary-blocks-waits](damaged-save-at-primary-blocks-waits.md): A save that is partly damaged at the primary holds up other sites' waits
- [damaged-unapplied-entry-stops-lone-node](damaged-unapplied-entry-stops-lone-node.md): A bad bit in a recent log entry stops a lone node after a power cut
- [database-copied-over-another-lands-before-its-log](database-copied-over-another-lands-before-its-log.md): A database that is copied over another can be sent before its log, and lack commits meanwhile
- [database-copy-is-parted-from-its-hot-journal](database-copy-is-parted-from-its-hot-journal.md): Another site's empty journal kept a database from being recovered
- [database-is-shown-with-its-successors-log](database-is-shown-with-its-successors-log.md): A database was shown beside the log of its next version
- [database-reader-dies-of-sigbus](database-reader-dies-of-sigbus.md): A reader of a database in WAL mode dies of SIGBUS
- [database-regains-its-name-without-its-log](database-regains-its-name-without-its-log.md): A database got its name back without its log, and lost its commits
- [dated-name-is-replaced-by-unsaved-file](dated-name-is-replaced-by-unsaved-file.md): On a full disk, an empty file replaced one that had a date in its name
- [dead-newcomer-makes-node-erase-its-metadata](dead-newcomer-makes-node-erase-its-metadata.md): A node erases its damaged metadata though no other node has any
- [dead-rewriter-keeps-whole-save-from-its-name](dead-rewriter-keeps-whole-save-from-its-name.md): A whole save became a copy, because a dead node had emptied the file before
- [deep-tree-stalls-site](deep-tree-stalls-site.md): One user's deep tree stalled everybody's saves
- [deferred-chmod-undoes-later-one](deferred-chmod-undoes-later-one.md): A new file's chmod undid a later one from another node
- [delete-before-crash-is-dated-at-restart](delete-before-crash-is-dated-at-restart.md): A delete just before a crash is dated at the restart
- [delete-joins-first-save](delete-joins-first-save.md): A delete joined the first save under a name, so `restore` brought back an older file
- [deleted-file-with-incoming-version-has-no-history](deleted-file-with-incoming-version-has-no-history.md): A deleted file has no history while a newer version is on its way
- [deleting-attributes-wedges-node](deleting-attributes-wedges-node.md): Deleting files with large attributes on a full disk stopped the node
- [deleting-old-revision-revives-its-folder](deleting-old-revision-revives-its-folder.md): Deleting an old revision while the new one is on its way brings its folder back
- [deleting-the-copy-at-two-sites-deletes-the-file](deleting-the-copy-at-two-sites-deletes-the-file.md): Two sites each deleted "the copy", and the file was gone
- [delivered-save-is-given-up](delivered-save-is-given-up.md): A save was given up after it had been delivered
- [delivered-save-undoes-later-delete](delivered-save-undoes-later-delete.md): A delivered save undoes an absent site's delete
- [delivery-leaves-out-deleted-file](delivery-leaves-out-deleted-file.md): A set-aside disk says "delivered" without a deleted file
- [delivery-sends-everything-through-paused-link](delivery-sends-everything-through-paused-link.md): Superseded nodes send everything through a paused link
- [delivery-waits-at-site-without-majority](delivery-waits-at-site-without-majority.md): A delivery waited at a node that had no majority
- [delivery-waits-for-silent-receiver](delivery-waits-for-silent-receiver.md): A delivery waited five minutes for a receiver that had fallen silent
- [departed-samba-writers-records-go-to-a-copy](departed-samba-writers-records-go-to-a-copy.md): Two Windows programs' records leave their file when both lose their connections
- [deputy-on-another-node-leaves-no-copy](deputy-on-another-node-leaves-no-copy.md): A stale editor left no copy if other processes took unusual steps of its save
- [directory-lock-holds-on-one-node](directory-lock-holds-on-one-node.md): Two nodes can hold the lock on one directory
- [disk-unmounted-during-backup-passes](disk-unmounted-during-backup-passes.md): A backup went on under the bare mount point
- [disk-without-inodes-raises-no-alarm](disk-without-inodes-raises-no-alarm.md): A disk that has no inodes left raises no alarm
- [dismissing-renames-locked-copy](dismissing-renames-locked-copy.md): Closing a conflict record gave the file's name to a locked copy
- [displaced-open-file-is-published-early](displaced-open-file-is-published-early.md): An open file that has merged with another site's is published before its release
- [dot-dot-leads-to-the-old-parent](dot-dot-leads-to-the-old-parent.md): `..` led to the old parent of a directory that another node had moved
- [dot-dot-stays-behind-in-merged-directory](dot-dot-stays-behind-in-merged-directory.md): `..` led to the old parent of a directory that had merged with another and then moved
- [doubted-length-takes-colleagues-save-along](doubted-length-takes-colleagues-save-along.md): A returning Samba client that only sets a file's length takes a colleague's save out of it
- [dropped-clients-scratch-file-stays](dropped-clients-scratch-file-stays.md): A dropped client's scratch file stayed under a marked name
- [dropped-copy-gives-old-version-its-date](dropped-copy-gives-old-version-its-date.md): A dropped overwrite gave the old version its date
- [dropped-draft-stays-on-show](dropped-draft-stays-on-show.md): A restored site could log a save on a version that no log has
- [dropped-overwrite-leaves-half-a-stream](dropped-overwrite-leaves-half-a-stream.md): A dropped overwrite leaves half a stream
- [dropped-overwrite-loses-streams](dropped-overwrite-loses-streams.md): An overwrite that is undone has still removed the streams
- [dropped-record-takes-synced-append-along](dropped-record-takes-synced-append-along.md): A Samba client that goes takes another program's synced append out of the file
- [dropped-rewrite-keeps-name-beside-appender](dropped-rewrite-keeps-name-beside-appender.md): The first block of a dropped rewrite kept the name beside an appender
- [each-large-fork-slows-site](each-large-fork-slows-site.md): Each conflict copy of a file with large attributes makes a call on it hold up the site for longer
- [earlier-release-opens-upgraded-data-and-aborts](earlier-release-opens-upgraded-data-and-aborts.md): 7106f08 opened upgraded data, wrote to it and aborted
- [earlier-release-passes-backup-it-cannot-read](earlier-release-passes-backup-it-cannot-read.md): An earlier release called a backup sound that it could not read
- [earlier-truncation-wipes-later-saves](earlier-truncation-wipes-later-saves.md): A truncation wiped what other nodes had saved after it
- [edit-follows-slow-editors-backup](edit-follows-slow-editors-backup.md): Another site's edit follows a slow editor's backup, and is deleted with it
- [editor-is-taken-to-have-read-new-version](editor-is-taken-to-have-read-new-version.md): An editor was taken to have seen a version that it had only renamed, or that another program had patched
- [editor-of-forgotten-version-leaves-no-copy](editor-of-forgotten-version-leaves-no-copy.md): An editor whose version has been forgotten replaces one that it never saw
- [editor-that-renamed-earlier-misses-replacement](editor-that-renamed-earlier-misses-replacement.md): An editor that had renamed its file replaced what another site moved over it, and left no copy
- [editor-that-renames-its-file-leaves-no-copy](editor-that-renames-its-file-leaves-no-copy.md): A stale editor that renamed its file replaced another site's version, and left no copy
- [editor-that-renames-patched-version-loses-it](editor-that-renames-patched-version-loses-it.md): A stale editor that renamed a file away and back replaced another site's work, if a colleague had patched that
- [editor-that-renumbers-leaves-no-copy](editor-that-renumbers-leaves-no-copy.md): A stale editor that renumbered its sheets replaced another site's version, and left no copy
- [editor-that-runs-rm-leaves-no-copy](editor-that-runs-rm-leaves-no-copy.md): A stale editor leaves no copy if another process removes the file for it
- [editor-that-takes-its-backup-back-leaves-no-copy](editor-that-takes-its-backup-back-leaves-no-copy.md): A stale editor that gave up a slow save, and saved later, left no copy
- [editor-that-verifies-its-save-loses-unseen-version](editor-that-verifies-its-save-loses-unseen-version.md): An editor that read its own save back replaced another site's version unseen
- [emptied-by-rename-leaves-no-copy](emptied-by-rename-leaves-no-copy.md): A stale script that has an empty file moved into place, and appends, leaves no copy
- [empty-file-deletes-previewed-copy](empty-file-deletes-previewed-copy.md): Making an empty file in place of a conflict's original deletes the copy that the program had previewed
- [empty-namesake-hides-deleted-folder](empty-namesake-hides-deleted-folder.md): A restore of a folder succeeded and brought back no file
- [emptying-passes-for-the-owners-save](emptying-passes-for-the-owners-save.md): Emptying a file passed for its owner's save
- [equal-saves-drop-one-value](equal-saves-drop-one-value.md): Two sites save equal bytes into one file, and one value of an attribute is hidden
- [equal-shapefiles-conflict](equal-shapefiles-conflict.md): Two sites that copy in the same shapefile get a conflict copy of each part
- [escapes-in-import-report](escapes-in-import-report.md): A file's name could drive the administrator's terminal
- [exchange-hides-unseen-version](exchange-hides-unseen-version.md): A stale editor that saved by `RENAME_EXCHANGE` left no copy
- [exchange-outruns-unsent-writes](exchange-outruns-unsent-writes.md): An exchange published bytes that had been written over in private
- [failed-disk-passes-for-healthy](failed-disk-passes-for-healthy.md): A lone node whose disk has failed passes `/health` and `/ready`
- [failed-flush-test-races-with-the-flush](failed-flush-test-races-with-the-flush.md): The test of commits after a failed flush raced with that flush for the last free blocks
- [failed-index-rebuild-deletes-all-packs](failed-index-rebuild-deletes-all-packs.md): A rebuild of the content index that failed made the node delete all its packs
- [failed-join-prints-escaped-newlines](failed-join-prints-escaped-newlines.md): A failed join's message was garbled
- [failed-journal-sync-is-forgotten](failed-journal-sync-is-forgotten.md): A failed sync of the metadata's journal was forgotten at the next start
- [failover-config-fails-keepaliveds-test](failover-config-fails-keepaliveds-test.md): The output of `samba-failover` failed `keepalived --config-test`
- [far-reader-strands-a-databases-log](far-reader-strands-a-databases-log.md): A reader at another site kept a dead program's commits from ever leaving
- [fchmod-on-old-handle-is-dropped](fchmod-on-old-handle-is-dropped.md): `fchmod` on a file that another site had replaced was dropped
- [fetch-of-database-shows-nothing](fetch-of-database-shows-nothing.md): `fetch` of a database succeeded and left the old one in sight
- [fetch-passes-over-old-revision](fetch-passes-over-old-revision.md): `fetch` of an old revision succeeds without fetching the new one
- [fetch-waits-for-another-folders-stage](fetch-waits-for-another-folders-stage.md): Fetch waits for another folder's stage
- [file-deleted-through-samba-returns-without-streams](file-deleted-through-samba-returns-without-streams.md): A file that was deleted through Samba was restored without its streams
- [file-named-journal-is-overwritten-without-record](file-named-journal-is-overwritten-without-record.md): File named journal is overwritten without record
- [file-named-journal-is-passed-over-by-wait](file-named-journal-is-passed-over-by-wait.md): A file called NAME-journal stays aboard, and wait passes over it
- [file-named-like-index-loses-its-save](file-named-like-index-loses-its-save.md): A file that was only named like a database's index was deleted after a crash
- [file-renamed-over-forgotten-one-vanishes](file-renamed-over-forgotten-one-vanishes.md): At a restored site, a file that was renamed over another was missing until a third's bytes arrived
- [first-backup-to-disk-that-nothing-names-is-refused](first-backup-to-disk-that-nothing-names-is-refused.md): A node's first backup went under a bare mount point that fstab did not name
- [first-query-of-a-log-takes-thirty-rounds](first-query-of-a-log-takes-thirty-rounds.md): On a busy machine the first query of a database in WAL mode took over 10 s
- [first-slow-save-breaks-off-and-name-stays-empty](first-slow-save-breaks-off-and-name-stays-empty.md): A save that breaks off between its renames leaves another site's edit under the backup's name
- [flipped-bit-in-index-deletes-packs](flipped-bit-in-index-deletes-packs.md): One flipped bit in the content index had reclaiming delete sound packs
- [flipped-bit-in-journal-changes-tree](flipped-bit-in-journal-changes-tree.md): One flipped bit in the metadata's journal changed a node's tree in silence
- [flipped-bit-in-table-list-drops-saves](flipped-bit-in-table-list-drops-saves.md): One flipped bit in the list of tables dropped committed saves
- [flushed-header-lets-stale-editor-lose-unseen-version](flushed-header-lets-stale-editor-lose-unseen-version.md): A flushed header let a stale editor replace another site's version unseen
- [folder-with-unsent-work-says-committed](folder-with-unsent-work-says-committed.md): A folder with unsent work was called committed
- [forged-handshake-test-outlasts-the-greeting-limit](forged-handshake-test-outlasts-the-greeting-limit.md): The test of forged handshakes could take longer than a silent connection may stay open
- [forgotten-in-one-batch-hides-own-save](forgotten-in-one-batch-hides-own-save.md): A restored site hid its own save until it had fetched it again
- [fork-takes-replacers-owner](fork-takes-replacers-owner.md): A private edit became a conflict copy with another user's owner and mode
- [former-owner-opens-new-owners-file](former-owner-opens-new-owners-file.md): A former owner opened up what the new owner had saved
- [former-primary-cannot-be-revoked](former-primary-cannot-be-revoked.md): The keys of a site that had held the fleet's authority could not be revoked
- [free-directory-lock-is-refused](free-directory-lock-is-refused.md): `flock -n` can be refused a free directory
- [fsync-waits-only-for-anothers-release](fsync-waits-only-for-anothers-release.md): An `fsync` waited half a second for a handle that its own program still had mapped
- [full-backup-disk-cannot-be-pruned](full-backup-disk-cannot-be-pruned.md): A full backup disk could not be pruned
- [full-disk-drops-drawings-that-another-deleted](full-disk-drops-drawings-that-another-deleted.md): One user could make a site give up another's drawings
- [full-disk-during-flush-stalls-node](full-disk-during-flush-stalls-node.md): A node applied nothing after its metadata store had met a full disk in a flush
- [full-disk-fails-a-reader](full-disk-fails-a-reader.md): A reader got the error of another program's mapping
- [full-disk-lets-half-a-temporary-take-vacated-name](full-disk-lets-half-a-temporary-take-vacated-name.md): On a full disk, `mv --backup` gave half a file the name
- [full-disk-loses-wal-commits](full-disk-loses-wal-commits.md): A reader on a full disk undid a database's commits
- [full-disk-refuses-a-logs-rotation](full-disk-refuses-a-logs-rotation.md): On a full disk, rotating an open log fails
- [full-primary-stops-all-sharing](full-primary-stops-all-sharing.md): A full disk at the primary stopped the other sites from sharing
- [git-broken-by-conflict-copy](git-broken-by-conflict-copy.md): A conflict copy of a branch broke git at every site
- [git-gc-takes-vessels-own-commits](git-gc-takes-vessels-own-commits.md): After `git gc` ashore, a vessel's repository has no commits until the pack has arrived
- [glance-and-closed-flag-pass-for-reading](glance-and-closed-flag-pass-for-reading.md): A stale editor that first patched the header through another open saved with no copy or record
- [glance-and-synced-flag-pass-for-reading](glance-and-synced-flag-pass-for-reading.md): A stale editor that first syncs a flag in the header saves with no copy
- [glance-passes-for-reading](glance-passes-for-reading.md): An editor that has read one byte of another site's version saves over it with no copy
- [going-back-again-duplicates-files](going-back-again-duplicates-files.md): Going back twice makes a needless file
- [going-back-keeps-concurrent-chmod](going-back-keeps-concurrent-chmod.md): Going back puts private bytes under a mode that was opened later
- [going-back-leaves-file-as-conflict-copy](going-back-leaves-file-as-conflict-copy.md): Going back leaves a file under a conflict name
- [going-back-replaces-sound-file-with-damaged](going-back-replaces-sound-file-with-damaged.md): Going back to a time puts a damaged version in the place of a sound file
- [going-back-shows-deleted-secret](going-back-shows-deleted-secret.md): Going back shows a deleted secret in a folder that stays open
- [going-back-undoes-save-from-before-a-stop](going-back-undoes-save-from-before-a-stop.md): Going back removes a file that was saved before a stop
- [guard-makes-zipfile-empty-the-archive](guard-makes-zipfile-empty-the-archive.md): A guard makes a script empty the file
- [half-copied-file-passes-for-whole](half-copied-file-passes-for-whole.md): Half a copied file passed for whole if its length had been set first
- [handled-signal-does-not-end-append](handled-signal-does-not-end-append.md): While a site lacked its majority, only a signal that kills ended a waiting append
- [handover-then-retiring-loses-history](handover-then-retiring-loses-history.md): Retiring a site lost the old versions and deleted files that only it had
- [hidden-programs-rename-strands-bystander](hidden-programs-rename-strands-bystander.md): On a node in a container, a rename gave `ESTALE` to a program in another directory
- [history-after-replacing](history-after-replacing.md): Whoever could replace a file could read its past
- [history-through-link-denies-the-file](history-through-link-denies-the-file.md): `history` denied a file whose path led through a symbolic link
- [hold-outlives-its-dead-node](hold-outlives-its-dead-node.md): A hold outlives its dead node, and its save never travels
- [hung-disk-keeps-its-locks](hung-disk-keeps-its-locks.md): A node whose disk hung kept its locks for ever
- [idle-call-renames-held-back-file](idle-call-renames-held-back-file.md): A call that changed nothing renamed a file
- [idle-connection-lets-half-a-copy-take-the-name](idle-connection-lets-half-a-copy-take-the-name.md): Half a copy replaced a database that had an idle connection
- [idle-connection-lets-refused-copy-wreck-database](idle-connection-lets-refused-copy-wreck-database.md): A refused copy wrecked a database that had an idle connection
- [idle-connection-writes-into-anothers-database](idle-connection-writes-into-anothers-database.md): An idle connection writes into another site's version of a database
- [idle-emptier-holds-back-anothers-save](idle-emptier-holds-back-anothers-save.md): An idle program that had emptied a file held back another's whole save
- [idle-writer-lets-half-a-change-stay](idle-writer-lets-half-a-change-stay.md): An idle writer lets half a Samba client's change stay
- [idle-writer-undoes-anothers-save](idle-writer-undoes-anothers-save.md): A program that had written to a file and sat idle kept another's whole save from other sites, and a restart undid it
- [import-again-undoes-database-commits](import-again-undoes-database-commits.md): Repeating an import brought an old log back beside a live database
- [import-brings-log-of-another-database](import-brings-log-of-another-database.md): An import brought a log beside a database that was not its own
- [import-brings-log-that-is-listed-first](import-brings-log-that-is-listed-first.md): An import brings a log beside another database if the source lists the log first
- [import-drops-access-list-of-hard-link](import-drops-access-list-of-hard-link.md): A hard link in a tar stream lost its access list
- [import-drops-folders-from-long-paths](import-drops-folders-from-long-paths.md): `import` dropped the folders from long paths
- [import-follows-swapped-directory](import-follows-swapped-directory.md): An import followed a swapped directory to the fleet's secret
- [import-ignores-access-list-from-macs-tar](import-ignores-access-list-from-macs-tar.md): `import` ignored the access lists that a Mac's tar writes
- [import-ignores-rename-in-incremental-archive](import-ignores-rename-in-incremental-archive.md): `import` of an incremental archive missed renames, and called unchanged files surplus
- [import-into-open-directory-spills-private-top](import-into-open-directory-spills-private-top.md): A private directory's files were imported into an open one that was already there
- [import-keeps-first-of-two](import-keeps-first-of-two.md): Of a path that an archive has twice, `import` kept the first
- [import-leaves-out-files-with-blank-owner](import-leaves-out-files-with-blank-owner.md): `import` left out files whose header had a blank owner or time
- [import-lets-user-take-over-directory](import-lets-user-take-over-directory.md): A second import handed a directory to whoever had made that name on the old server
- [import-merges-directories-by-case](import-merges-directories-by-case.md): The files of a private `Plans` went into an open `plans`
- [import-misses-what-tar-excluded](import-misses-what-tar-excluded.md): `import` blamed an earlier archive for names that tar had excluded
- [import-misses-zeroed-end-of-archive](import-misses-zeroed-end-of-archive.md): An import did not notice that the rest of an archive was zeros
- [import-opens-directory-it-leaves-out](import-opens-directory-it-leaves-out.md): A directory that an import left out was made 0755 for its files
- [import-opens-hard-linked-file](import-opens-hard-linked-file.md): A hard link in a tar stream got the bytes of somebody else's file
- [import-opens-what-precedes-its-directory](import-opens-what-precedes-its-directory.md): Files that an archive listed before their private directory were left in an open one
- [import-over-lost-pack-mends-nothing](import-over-lost-pack-mends-nothing.md): Importing again over lost bytes mended nothing, and succeeded
- [import-pairs-live-database-with-later-log](import-pairs-live-database-with-later-log.md): `import` put a live database beside a later log
- [import-spills-private-directory](import-spills-private-directory.md): The private top of an import became root's and 0755
- [import-stops-silently-at-zero-block](import-stops-silently-at-zero-block.md): An import ended with success at a block of zeros
- [import-takes-database-in-mid-transaction](import-takes-database-in-mid-transaction.md): `import` took a database without a journal that was made after its folder was listed
- [import-takes-forged-file-for-real](import-takes-forged-file-for-real.md): A crafted attribute in a tar stream put a user's bytes in place of root's script
- [import-takes-path-from-attribute](import-takes-path-from-attribute.md): A crafted attribute in a tar stream gave its maker another user's directory
- [import-takes-torn-file-whose-time-was-kept](import-takes-torn-file-whose-time-was-kept.md): `import` took a file that changed while it was read, if its time was put back
- [import-widens-access-list](import-widens-access-list.md): `import` gave a file the wider of its mode and its access list
- [incoming-fork-is-put-back](incoming-fork-is-put-back.md): A name was empty until the bytes of a fork that had been put back were here
- [incoming-version-opens-private-bytes](incoming-version-opens-private-bytes.md): A new mode was shown on the old, private bytes
- [incremental-backup-misses-conflict-copy](incremental-backup-misses-conflict-copy.md): A file that becomes a conflict copy keeps its change time
- [incremental-import-corrupts-database](incremental-import-corrupts-database.md): An incremental import put the old server's log beside a newer database
- [installing-the-release-shuts-out-samba-clients](installing-the-release-shuts-out-samba-clients.md): Installing the release shuts out Samba's clients
- [interrupted-append-is-made-twice](interrupted-append-is-made-twice.md): An append that a signal interrupted was in the file twice
- [interrupted-backup-restore-leaves-half-a-file](interrupted-backup-restore-leaves-half-a-file.md): An interrupted restore left half a file under its name
- [interrupted-going-back-leaves-file-set-aside](interrupted-going-back-leaves-file-set-aside.md): An interrupted going back leaves a file set aside for good
- [interrupted-index-rebuild-loses-whole-file](interrupted-index-rebuild-loses-whole-file.md): A stop during a rebuild of the content index cost a damaged file all of its bytes
- [interrupted-mirror-deletes-from-moved-folder](interrupted-mirror-deletes-from-moved-folder.md): An interrupted mirror deletes from a moved folder
- [interrupted-rebuild-cannot-be-run-again](interrupted-rebuild-cannot-be-run-again.md): An interrupted rebuild could not be run again
- [interrupted-restore-leaves-no-trace-in-console](interrupted-restore-leaves-no-trace-in-console.md): A restore that was broken off left no record and no button
- [interrupted-truncation-cuts-later-lines](interrupted-truncation-cuts-later-lines.md): An interrupted truncation cuts lines that were written after it
- [keeping-both-shapefiles-scatters-one](keeping-both-shapefiles-scatters-one.md): Keeping both shapefiles scatters one
- [keeping-both-takes-database-from-its-log](keeping-both-takes-database-from-its-log.md): Keeping both sides takes a database from its log
- [keeping-copy-corrupts-open-database](keeping-copy-corrupts-open-database.md): Keeping the copy corrupts an open database
- [kept-copy-is-saved-over-without-trace](kept-copy-is-saved-over-without-trace.md): The side that was kept in a conflict was saved over without a trace
- [kept-side-is-overwritten-without-record](kept-side-is-overwritten-without-record.md): Kept side is overwritten without record
- [killed-gate-goes-unnoticed](killed-gate-goes-unnoticed.md): A node went on in silence when its gate had been killed
- [killed-node-maps-old-version](killed-node-maps-old-version.md): A mapping of an open file showed an old version for good once its node had died
- [killed-node-never-dies](killed-node-never-dies.md): A node that was killed never finished dying, and its mount hung
- [killed-node-sends-old-version](killed-node-sends-old-version.md): `sendfile` on a node that is killed sends an old version
- [killed-programs-database-is-restored-without-commits](killed-programs-database-is-restored-without-commits.md): A database in WAL mode that is deleted just as its program is killed can lack commits when it is restored
- [killed-reader-waits-behind-mapping](killed-reader-waits-behind-mapping.md): A reader could not be killed while a mapping of its file waited for a silent node
- [killed-reader-waits-for-silent-node](killed-reader-waits-for-silent-node.md): A program that waited for bytes which only a silent node might have could not be killed
- [known-damage-is-invisible](known-damage-is-invisible.md): Known damage showed in nothing that can be monitored
- [labs-error-prints-escaped-newlines](labs-error-prints-escaped-newlines.md): The lab's errors of several lines were garbled
- [large-files-deadlock-for-room](large-files-deadlock-for-room.md): Two large files each took half of the room, and all incoming work stopped
- [large-forks-stall-large-attributes](large-forks-stall-large-attributes.md): One user's copies of a file with large attributes stalled saves of other files with large attributes
- [large-forks-stall-site](large-forks-stall-site.md): One user's copies of a file with large attributes stalled everybody's saves
- [large-mapping-undoes-another-nodes-save](large-mapping-undoes-another-nodes-save.md): A large mapping undid what another node had saved in the same page
- [large-photograph-takes-twice-the-memory](large-photograph-takes-twice-the-memory.md): Making the patch for one large picture can take 400 MB
- [large-store-keeps-dead-blobs](large-store-keeps-dead-blobs.md): At 40 TB, a round of reclaiming would leave a fifth of the dead blobs
- [large-unit-stops-all-saves-as-it-lands](large-unit-stops-all-saves-as-it-lands.md): A large unit stopped all saves as it landed
- [last-contact-is-early-after-restart](last-contact-is-early-after-restart.md): The last contact was minutes early after a restart
- [last-disk-first-succeeds-without-the-file](last-disk-first-succeeds-without-the-file.md): Disks applied as 3, 1, 2 ended in success without the file
- [last-disk-out-of-order-succeeds](last-disk-out-of-order-succeeds.md): Disks applied as 1, 3, 2 ended in success without the file
- [late-chmod-opens-anothers-file](late-chmod-opens-anothers-file.md): A late `chmod` opened the file that another user had put in its place
- [late-chown-opens-old-bytes](late-chown-opens-old-bytes.md): A site that had not heard of an overwrite gave the old bytes away for good
- [late-move-takes-anothers-file](late-move-takes-anothers-file.md): A late move took another user's file out of a sticky directory
- [late-release-hides-own-save](late-release-hides-own-save.md): A program was taken not to have seen its own save, if the release came late
- [late-rename-sends-no-delta](late-rename-sends-no-delta.md): A save whose rename came late was not sent as a delta
- [later-chmod-leaves-file-writable-for-all](later-chmod-leaves-file-writable-for-all.md): A later `chmod 400` left a file writable for all
- [leader-with-failed-flush-keeps-lead](leader-with-failed-flush-keeps-lead.md): A leader that could store no more bytes kept the lead, so no file came in
- [leader-with-hung-disk](leader-with-hung-disk.md): A leader whose disk hung kept the lead
- [leader-with-hung-pack](leader-with-hung-pack.md): A leader whose syncs of file bytes hung kept the lead
- [leader-without-uplink-hides-from-nat](leader-without-uplink-hides-from-nat.md): A leader without an uplink kept the lead, though a vessel behind a NAT reached its neighbours
- [leader-without-uplink-keeps-lead](leader-without-uplink-keeps-lead.md): A leader that could not reach other sites kept the lead
- [lent-directory-lets-nfs-user-past-list](lent-directory-lets-nfs-user-past-list.md): Through NFS, a user got past an access list while a folder was busy
- [libreoffice-saves-over-unseen-version](libreoffice-saves-over-unseen-version.md): LibreOffice's second try at a save replaced another site's version with no copy
- [link-hides-deleted-directorys-history](link-hides-deleted-directorys-history.md): `history` and `restore` refused a deleted directory whose name a link had taken
- [link-over-a-file-deletes-its-copy](link-over-a-file-deletes-its-copy.md): Putting a link in a file's place deleted a conflict copy of it
- [linked-mount-point-takes-saves-while-stopped](linked-mount-point-takes-saves-while-stopped.md): A mount point behind a symbolic link took saves while the service was stopped
- [links-replace-each-other-without-end](links-replace-each-other-without-end.md): Two sites replace each other's links without end, and never turn to TCP
- [listing-unread-work-takes-gigabytes](listing-unread-work-takes-gigabytes.md): Listing `.hawser/unread` took gigabytes
- [listings-hold-memory](listings-hold-memory.md): Open directories took the node's memory without bound
- [load-after-unchanged-save-leaves-copy](load-after-unchanged-save-leaves-copy.md): Loading a file after an unchanged save left a needless copy
- [local-move-breaks-getcwd](local-move-breaks-getcwd.md): `getcwd` can fail after a move on the program's own node
- [local-user-keeps-node-from-starting](local-user-keeps-node-from-starting.md): A local user takes a stopped node's port, and keeps it from starting
- [lock-file-holder-saves-after-losing-lock](lock-file-holder-saves-after-losing-lock.md): A program that had lost its lock went on saving other files
- [lock-file-turns-reload-into-conflict](lock-file-turns-reload-into-conflict.md): A job with a lock file leaves a conflict copy of a version that it has read
- [lock-gives-old-version-the-new-length](lock-gives-old-version-the-new-length.md): After a broken save, a new length and a lock change the old version
- [lock-in-unit-stops-node-of-last-release](lock-in-unit-stops-node-of-last-release.md): A lock in a unit crashes a node of the last release
- [lock-keeps-closed-file-open](lock-keeps-closed-file-open.md): A locked file that another site has saved keeps its old rights until the lock ends
- [lock-ranges-wedge-node](lock-ranges-wedge-node.md): Locking many ranges on a full disk stopped the node
- [locked-copy-shares-its-inode-with-undone-save](locked-copy-shares-its-inode-with-undone-save.md): A locked conflict copy shared its inode with the version that undid a thief's save
- [locked-database-falls-behind-its-unit](locked-database-falls-behind-its-unit.md): A marked folder's later changes show ahead of a database that is locked
- [locked-shapefile-is-mixed-for-good](locked-shapefile-is-mixed-for-good.md): A locked shapefile is mixed for good
- [locked-shapefile-part-falls-behind](locked-shapefile-part-falls-behind.md): A shapefile's locked part falls behind
- [locked-version-becomes-tentative-again](locked-version-becomes-tentative-again.md): A committed version can be called tentative again
- [log-emptied-twice-on-full-disk-stops-its-daemon](log-emptied-twice-on-full-disk-stops-its-daemon.md): Emptying a log twice on a full disk stopped its daemon
- [log-of-two-nodes-never-leaves-its-site](log-of-two-nodes-never-leaves-its-site.md): A log that two nodes kept appending to never left its site
- [log-rotation-wipes-conflict-copy](log-rotation-wipes-conflict-copy.md): Rotating a log wiped out its conflict copy
- [log-says-no-changes-beyond-its-reach](log-says-no-changes-beyond-its-reach.md): `log` says that nothing changed in a time that it knows nothing of
- [lone-nodes-unlock-skips-mapped-pages](lone-nodes-unlock-skips-mapped-pages.md): On a site of one node, an unlock finishes a file without its mapped pages
- [lone-writers-backup-gets-a-copy](lone-writers-backup-gets-a-copy.md): After a crash, the backup of a file that only one program saves can get a conflict copy
- [long-backlog-hides-backed-up-file](long-backlog-hides-backed-up-file.md): While hundreds of files are incoming, a site shows neither a file nor the backup that it has become
- [long-backlog-in-unit-stops-saves-below-level-6](long-backlog-in-unit-stops-saves-below-level-6.md): A long backlog in a unit stops saves below level 6
- [long-first-turn-uses-up-the-wait](long-first-turn-uses-up-the-wait.md): After one long turn at a database, a program gave up during a second
- [losing-rivals-word-takes-commit-back](losing-rivals-word-takes-commit-back.md): After rival takeovers and a handover, a committed version was tentative again
- [lossy-link-is-closed-for-too-many-gaps](lossy-link-is-closed-for-too-many-gaps.md): A fast link that loses a fifth of its packets is closed again and again
- [lost-lock-refuses-everybodys-saves](lost-lock-refuses-everybodys-saves.md): One program's lost lock failed everybody's saves of that file
- [lost-new-file-leaves-no-record](lost-new-file-leaves-no-record.md): A new file that was lost with its site left no record
- [lost-pack-takes-commits-that-only-a-neighbour-had](lost-pack-takes-commits-that-only-a-neighbour-had.md): A lost pack takes the commits that only a neighbour had
- [lost-pack-takes-every-sites-commits](lost-pack-takes-every-sites-commits.md): A lost pack takes every site's commits
- [lost-save-blocks-the-next-save](lost-save-blocks-the-next-save.md): A save that was lost with its disks kept the next one from leaving its site
- [lost-segment-goes-unnoticed](lost-segment-goes-unnoticed.md): A lone node served without its last saves if the last file of its log was gone
- [maker-wipes-out-another-nodes-save](maker-wipes-out-another-nodes-save.md): A file's maker wiped out the part that another node had saved
- [many-copies-stall-site](many-copies-stall-site.md): One user's conflict copies of a file stalled everybody's saves
- [many-leased-reads-stop-all-reads](many-leased-reads-stop-all-reads.md): One user's thousand reads of a leased file stop every read on a node
- [many-merged-directories-stop-the-link](many-merged-directories-stop-the-link.md): Many directories that merge under one name stop a site from taking in the log
- [many-names-forget-stale-editor](many-names-forget-stale-editor.md): An editor that had read many other files overwrote a version that it had not seen
- [many-open-files-forget-lost-lock](many-open-files-forget-lost-lock.md): With many files open, a restart forgets who has lost a lock
- [mapped-bytes-pass-for-a-hole](mapped-bytes-pass-for-a-hole.md): Bytes that were stored through a mapping passed for a hole
- [mapped-reader-slows-every-save](mapped-reader-slows-every-save.md): One reader of a large mapping slows every save at the site
- [mapped-store-wipes-later-save](mapped-store-wipes-later-save.md): A store into a mapping wiped another node's later save
- [mapping-undoes-another-nodes-writes](mapping-undoes-another-nodes-writes.md): A mapping undid what another node had saved in the same page
- [mapping-undoes-appends](mapping-undoes-appends.md): A mapping put zeros over records that had been appended to its page
- [mapping-undoes-synced-writes](mapping-undoes-synced-writes.md): A mapping undid another program's synced writes
- [mapping-undoes-time-that-was-set](mapping-undoes-time-that-was-set.md): A time that is set while a file is mapped for writing is lost
- [marked-file-stays-behind-after-move](marked-file-stays-behind-after-move.md): A marked file stays behind when its file moves into a private folder
- [marked-file-stays-open-after-another-sites-chmod](marked-file-stays-open-after-another-sites-chmod.md): A marked file stays open after another site has closed its file
- [marked-file-stays-open-after-chmod](marked-file-stays-open-after-chmod.md): A marked file stays readable after its file is made private
- [member-passes-on-revoked-entries](member-passes-on-revoked-entries.md): A site that has not heard of a revocation lets the thief's changes in
- [mended-sectors-file-is-late](mended-sectors-file-is-late.md): A file whose bad sector reads again can be missing just after the restart
- [merge-gives-locked-name-to-changed-file](merge-gives-locked-name-to-changed-file.md): A locked file lost its name to a file of a directory that merged with its own
- [merge-parts-locked-database-from-its-log](merge-parts-locked-database-from-its-log.md): A merge of directories parted a locked database from its log
- [merged-directory-takes-others-default-list](merged-directory-takes-others-default-list.md): Directories with different default access lists merged
- [merged-file-changes-its-time-unannounced](merged-file-changes-its-time-unannounced.md): A merged file changed its time with no event
- [merged-file-is-locked-twice](merged-file-is-locked-twice.md): Two programs both got an exclusive lock on a merged file
- [merged-file-is-published-by-second-writer](merged-file-is-published-by-second-writer.md): A second writer's close published half of a merged file
- [merged-file-regains-removed-attribute](merged-file-regains-removed-attribute.md): An extended attribute that was removed from a merged file came back
- [merged-files-fsync-stays-at-home](merged-files-fsync-stays-at-home.md): Two programs' holds on a merged file are taken for one
- [merged-folders-hide-one-value](merged-folders-hide-one-value.md): Folders that show as one hide one value of an attribute that both have
- [merged-log-loses-a-side](merged-log-loses-a-side.md): Merging a log's sides with `cat` lost one of them
- [merged-modes-make-anothers-bytes-set-user-id](merged-modes-make-anothers-bytes-set-user-id.md): Merged modes made a colleague's bytes set-user-id
- [merged-version-passes-for-own](merged-version-passes-for-own.md): A stale editor replaced a version that two sites had chosen
- [merging-drops-administrators-attributes](merging-drops-administrators-attributes.md): Merging dropped one side's `trusted.` and `security.` attributes
- [merging-drops-attributes](merging-drops-attributes.md): Merging equal files or directories dropped one side's extended attributes
- [merging-large-folders-stalls-sites](merging-large-folders-stalls-sites.md): Merging two large folders stopped all saves
- [mirror-at-restored-site-keeps-what-source-closed](mirror-at-restored-site-keeps-what-source-closed.md): If the whole site that runs `import --mirror` is put back from old disks, later passes can leave open what the source has closed
- [mirror-brings-lost-file-back-in-the-open](mirror-brings-lost-file-back-in-the-open.md): A mirror brings a lost file back where the source no longer has it
- [mirror-closes-another-sites-conflict-copy](mirror-closes-another-sites-conflict-copy.md): A mirror closes another site's conflict copy
- [mirror-closes-moved-file-that-both-edited](mirror-closes-moved-file-that-both-edited.md): A mirror closes a moved file that both sides have edited
- [mirror-copies-closed-file-into-the-open](mirror-copies-closed-file-into-the-open.md): A mirror copies a closed file into the open
- [mirror-doubles-file-that-source-moves-back](mirror-doubles-file-that-source-moves-back.md): A mirror doubles a file that the source moves back
- [mirror-empties-folder-that-it-says-stays](mirror-empties-folder-that-it-says-stays.md): A mirror emptied a folder that it said would stay
- [mirror-empties-moved-folder-that-has-a-note](mirror-empties-moved-folder-that-has-a-note.md): A mirror empties a moved folder if anything is left in it at the source
- [mirror-empties-tree-for-disk-with-lost-and-found](mirror-empties-tree-for-disk-with-lost-and-found.md): A wrong disk with `lost+found` emptied the mirrored tree
- [mirror-from-old-disk-keeps-what-source-closed](mirror-from-old-disk-keeps-what-source-closed.md): If the node that runs `import --mirror` is put back from an old disk, later passes can leave open what the source has closed
- [mirror-keeps-stale-branch-in-moved-repository](mirror-keeps-stale-branch-in-moved-repository.md): A mirror keeps a stale branch in a moved repository
- [mirror-locks-team-out-of-its-folder](mirror-locks-team-out-of-its-folder.md): A mirror locks a team out of its folder
- [mirror-moves-database-from-its-log](mirror-moves-database-from-its-log.md): A mirror moved an open database away from its log
- [mirror-moves-secrets-to-folders-owner](mirror-moves-secrets-to-folders-owner.md): A mirror shows a folder's owner what was deleted before they could reach it
- [mirror-opens-folder-before-removing-its-secrets](mirror-opens-folder-before-removing-its-secrets.md): A mirror opened a folder before it had removed the secrets
- [mirror-puts-database-beside-anothers-log](mirror-puts-database-beside-anothers-log.md): A mirror put a database beside the log of another
- [mirror-saves-into-another-sites-conflict-copy](mirror-saves-into-another-sites-conflict-copy.md): A mirror saved into a vessel's conflict copy
- [mirror-saves-two-files-into-one](mirror-saves-two-files-into-one.md): A mirror saved two of the source's files into one
- [mirror-takes-back-commits-in-renamed-folder](mirror-takes-back-commits-in-renamed-folder.md): A mirror brought edits but no deletes into a renamed folder
- [mirror-takes-dismissed-loss-for-delete](mirror-takes-dismissed-loss-for-delete.md): A mirror takes a lost file whose record is closed for a deleted one
- [mirror-takes-files-out-of-moved-folder](mirror-takes-files-out-of-moved-folder.md): A mirror takes the files out of a folder that was moved in the tree
- [mirror-takes-lost-file-for-deleted](mirror-takes-lost-file-for-deleted.md): A mirror took a file that its site had lost for one that somebody had deleted
- [missing-fork-leaves-no-version](missing-fork-leaves-no-version.md): If a vessel settles a conflict and is lost before its bytes arrive, no version of the file is shown
- [mistyped-level-beside-module-silences-errors](mistyped-level-beside-module-silences-errors.md): A mistyped log level still silenced errors beside a module
- [mistyped-log-level-silences-every-error](mistyped-log-level-silences-every-error.md): A mistyped log level silenced every error
- [mount-over-data-directory-hangs](mount-over-data-directory-hangs.md): A node that was mounted over its own data hung
- [move-beside-copy-waits-for-absent-vessel](move-beside-copy-waits-for-absent-vessel.md): If a file has a conflict copy, an absent vessel's edit still hides an office's move of it
- [move-just-before-rename-arrives-leaves-backup-open](move-just-before-rename-arrives-leaves-backup-open.md): A move just before a rename arrives leaves the backup open
- [move-over-a-file-deletes-its-copy](move-over-a-file-deletes-its-copy.md): Moving an old file over a name deleted a conflict copy of that name
- [move-over-a-file-hides-its-name](move-over-a-file-hides-its-name.md): After `mv new old`, a site that lacked the new bytes showed neither
- [move-over-a-file-passes-for-roots-delete](move-over-a-file-passes-for-roots-delete.md): A move over a file passed for root's delete
- [moved-directory-shows-twice](moved-directory-shows-twice.md): A directory that two sites had moved also stayed, empty, where it had been
- [moving-forgotten-copy-moves-the-drawing](moving-forgotten-copy-moves-the-drawing.md): If a restored site renames a conflict copy that the fleet has forgotten, the original moves
- [msync-confirms-discarded-writes](msync-confirms-discarded-writes.md): `msync` succeeded for pages that had been thrown away
- [name-forges-line-of-error](name-forges-line-of-error.md): A newline in a name forges a line of an error
- [namesakes-chown-takes-restored-file-from-owner](namesakes-chown-takes-restored-file-from-owner.md): A restored file was taken from its owner because a namesake had been given away
- [neighbours-sweep-shared-parts](neighbours-sweep-shared-parts.md): On a tight disk, a new gateway fetched a large file from its start
- [new-databases-journal-empties-its-namesake](new-databases-journal-empties-its-namesake.md): A new database's journal emptied another site's of the same name
- [new-disk-forgets-lost-lock](new-disk-forgets-lost-lock.md): After its node's disk was replaced, a program that had lost its lock could save
- [new-disk-forgets-stale-editor](new-disk-forgets-stale-editor.md): After its node's disk was replaced, an editor overwrote a version that it had not seen
- [new-disk-in-site-of-two-never-catches-up](new-disk-in-site-of-two-never-catches-up.md): A new disk in a site of two nodes waits for ever
- [new-disks-drop-history](new-disks-drop-history.md): Replacing a fairly full site's disks drops protected versions
- [new-node-follows-before-it-has-the-files](new-node-follows-before-it-has-the-files.md): A new node was a follower without what was saved during its copy
- [new-node-forgets-samba-editor](new-node-forgets-samba-editor.md): An editor behind Samba replaced a version that it never saw, through a node that had joined since it read the file
- [new-shapefile-part-opens-withheld-rows](new-shapefile-part-opens-withheld-rows.md): A new part of a shapefile opens its withheld rows
- [newcomer-votes-before-it-has-the-bytes](newcomer-votes-before-it-has-the-bytes.md): A new node voted before it had the files
- [next-editor-replaces-edit-in-backup](next-editor-replaces-edit-in-backup.md): Another site's edit follows a slow editor's backup, and the next editor replaces it there
- [next-rewrite-undoes-save-whose-duplicate-is-open](next-rewrite-undoes-save-whose-duplicate-is-open.md): A rewrite that was broken off undid the save before it, if a duplicate of that one's descriptor was still open
- [nfs-listing-beside-moves-fails](nfs-listing-beside-moves-fails.md): Through NFS, listing a folder can fail if a directory in it is moved meanwhile
- [nfs-listing-moves-working-directory-back](nfs-listing-moves-working-directory-back.md): A listing through NFS made `getcwd` fail in a directory that had just moved
- [nfs-read-before-write-leaves-no-record](nfs-read-before-write-leaves-no-record.md): A page that an NFS client fetched for its cache counted as reading
- [nfs-readers-commit-publishes-half-a-rewrite](nfs-readers-commit-publishes-half-a-rewrite.md): Through NFS, a reader's sync sent half of another user's rewrite to other sites
- [nfs-saves-count-as-roots](nfs-saves-count-as-roots.md): Saves through NFS count as root's, so `restore --by USER` undoes nothing and succeeds
- [nfs-truncation-counts-as-roots](nfs-truncation-counts-as-roots.md): Emptying a file through NFS counts as root's doing, so `restore --by USER` undoes nothing and succeeds
- [node-behind-claims-no-majority](node-behind-claims-no-majority.md): A node that was behind claimed to have no majority
- [node-cut-from-leader-alone-hangs](node-cut-from-leader-alone-hangs.md): A node that reached a majority, but not its leader, hung
- [node-deletes-object-that-came-back](node-deletes-object-that-came-back.md): A node deleted an object that had been put back into its bucket
- [node-remove-across-cut-drops-open-files](node-remove-across-cut-drops-open-files.md): Removing a node that only the asking node could not reach lost its open files
- [node-remove-beside-rewrite-drops-writes](node-remove-beside-rewrite-drops-writes.md): A removed node dropped three seconds of writes if a script was rewriting a file there
- [node-remove-drops-only-copies](node-remove-drops-only-copies.md): `hawser node remove` dropped the only copies of a file
- [node-remove-drops-only-sound-copy](node-remove-drops-only-sound-copy.md): The node with the only sound copy of a file can be removed
- [node-remove-drops-open-files](node-remove-drops-open-files.md): Removing a running node loses the last writes to its open files
- [node-remove-leaves-only-damaged-metadata](node-remove-leaves-only-damaged-metadata.md): The node with the only sound metadata could be removed
- [node-remove-takes-writes-and-drops-them](node-remove-takes-writes-and-drops-them.md): A node that had been removed took writes for three seconds, and dropped them
- [node-starves-for-wal-index](node-starves-for-wal-index.md): A node could starve for a database's index
- [node-stopped-while-full-never-returns](node-stopped-while-full-never-returns.md): A node that was stopped on a nearly full disk never catches up
- [node-without-threads-stops](node-without-threads-stops.md): A node aborted when its machine had run out of process ids
- [nodes-that-differ-raise-no-alarm](nodes-that-differ-raise-no-alarm.md): Nodes of one site could show different trees in silence
- [old-backup-brings-deleted-file-back](old-backup-brings-deleted-file-back.md): A backup from before the retention brought deleted files back
- [old-backup-keeps-forgotten-file-in-vain](old-backup-keeps-forgotten-file-in-vain.md): At a site restored from a very old backup, keeping a forgotten file removes the other too
- [old-conflict-copy-jumps-into-the-name](old-conflict-copy-jumps-into-the-name.md): An old conflict copy can show under the file's name while a newer version is on its way
- [old-disk-apart-confirms-saves-in-vain](old-disk-apart-confirms-saves-in-vain.md): A disk from when the site had one node confirms saves while it is cut off, and they reach no tree
- [old-disk-follows-without-the-files](old-disk-follows-without-the-files.md): A node with an old disk is listed as sound without the files
- [old-disk-never-delivers-open-database](old-disk-never-delivers-open-database.md): An old disk that had crashed with a database open never delivered its commits
- [old-disk-of-replaced-node-runs-as-twin](old-disk-of-replaced-node-runs-as-twin.md): An old disk of a replaced node ran as a twin
- [old-disk-overrules-healthy-majority](old-disk-overrules-healthy-majority.md): An old disk overruled two healthy nodes
- [old-first-disk-serves-alone-after-boot](old-first-disk-serves-alone-after-boot.md): A disk from when the site had one node served alone after a boot
- [old-handle-lets-new-file-age](old-handle-lets-new-file-age.md): A new file that was saved through an old handle no longer counted as new
- [old-handle-overwrites-finished-successor](old-handle-overwrites-finished-successor.md): A save through an old handle overwrote a colleague's save that its program had seen only half-written
- [old-handle-overwrites-open-successor](old-handle-overwrites-open-successor.md): A save through an old handle overwrote another program's save in a file that was still open
- [old-handle-overwrites-unread-equal-version](old-handle-overwrites-unread-equal-version.md): A stale editor left no copy if another site saved the same bytes again while it had the file open
- [old-handle-replaces-roots-file](old-handle-replaces-roots-file.md): An old descriptor put a user's text under the name of root's script
- [old-handle-replaces-version-never-read](old-handle-replaces-version-never-read.md): A save through an old handle replaced a version that its program had never read
- [old-handle-revives-file-in-closed-directory](old-handle-revives-file-in-closed-directory.md): A save through an old descriptor brings a deleted file back into a directory that has been closed
- [old-layer-is-overwritten-without-record](old-layer-is-overwritten-without-record.md): Old layer is overwritten without record
- [old-version-comes-back-open](old-version-comes-back-open.md): A version from a closed folder came back readable by all
- [one-bad-bit-in-spent-log](one-bad-bit-in-spent-log.md): One bad bit in a spent part of the site log cost a lone node all its unsent saves
- [one-bad-chunk-loses-whole-file](one-bad-chunk-loses-whole-file.md): One bad chunk cost the whole file when a node was replaced
- [one-damaged-file-stops-bundle](one-damaged-file-stops-bundle.md): One damaged file kept a whole bundle from being written
- [one-damaged-file-stops-rescue](one-damaged-file-stops-rescue.md): One damaged file kept `site rescue` from saving any
- [one-file-shuts-out-new-sites](one-file-shuts-out-new-sites.md): One file with many forks shut every new site out
- [one-lease-stops-all-reads](one-lease-stops-all-reads.md): One user's lease stopped every read on a node
- [one-misread-condemns-lone-node](one-misread-condemns-lone-node.md): One misread condemns lone node
- [one-move-sends-shared-folder-to-quarantine](one-move-sends-shared-folder-to-quarantine.md): One move sends a team's folder to Quarantine/
- [one-overlap-makes-copies-for-ever](one-overlap-makes-copies-for-ever.md): After one overlap, every patch made another conflict copy
- [one-site-makes-needless-copy](one-site-makes-needless-copy.md): Two programs at one site make a conflict copy, though no other site has changed the file meanwhile
- [open-copy-is-published-early](open-copy-is-published-early.md): What a program has written to a conflict copy can reach other sites while it is still open
- [open-deleted-file-loses-its-bytes](open-deleted-file-loses-its-bytes.md): Reads of an open file failed once it was deleted, if its node lacked the bytes
- [open-drawing-replaces-old-servers-edit](open-drawing-replaces-old-servers-edit.md): Open drawing replaces old servers edit
- [open-file-grows-past-quota-after-move](open-file-grows-past-quota-after-move.md): An open file passed a quota by being moved
- [open-file-has-no-history](open-file-has-no-history.md): A file that was open for writing had no history
- [open-file-moves-past-quota](open-file-moves-past-quota.md): A file that was renamed before its close got past a folder's quota
- [open-file-withholds-its-save](open-file-withholds-its-save.md): A close did not reach other sites while a duplicate of its descriptor stayed open
- [open-folder-refuses-other-nodes-stream](open-folder-refuses-other-nodes-stream.md): An open folder refuses another node's stream
- [open-log-lost-on-clean-stop](open-log-lost-on-clean-stop.md): A log that stayed open was lost at a clean stop
- [open-of-emptied-file-counts-as-reading-it](open-of-emptied-file-counts-as-reading-it.md): Opening a file that was being emptied counted as reading it
- [opened-database-lands-without-its-log](opened-database-lands-without-its-log.md): A database that is opened while its log is on its way lacks commits at other sites until it has crossed again
- [opened-home-shows-what-was-deleted-in-private](opened-home-shows-what-was-deleted-in-private.md): Opening a home folder showed what had been deleted there in private
- [opening-a-database-outruns-its-commit](opening-a-database-outruns-its-commit.md): Opening up a database let others read rows that had been deleted
- [opening-a-folder-opens-its-past](opening-a-folder-opens-its-past.md): Opening a folder opened what had been deleted or saved over in it
- [opening-a-folder-outruns-silent-node](opening-a-folder-outruns-silent-node.md): Opening a folder showed bytes that were written over on a node that cannot save
- [opening-a-folder-outruns-the-delete](opening-a-folder-outruns-the-delete.md): Opening a folder showed other sites what had just been removed from it
- [opening-a-folder-outruns-the-rewrite](opening-a-folder-outruns-the-rewrite.md): Opening a folder showed other sites the bytes that an open file had been written over
- [opening-a-folder-outruns-unsent-writes](opening-a-folder-outruns-unsent-writes.md): Opening a folder showed bytes that were written over through a mapping, or on another node
- [original-of-saved-copy-shows-no-conflict](original-of-saved-copy-shows-no-conflict.md): A file whose conflict copy had been saved showed no conflict
- [original-returns-beside-restored-backup](original-returns-beside-restored-backup.md): Saves were given up when a machine started again beside its restored backup
- [other-node-renames-refused-temporary](other-node-renames-refused-temporary.md): On a full disk, another node's rename put half a temporary file over a whole one
- [other-nodes-rename-ignores-refused-save](other-nodes-rename-ignores-refused-save.md): A rename on another node goes ahead without writes that were refused
- [other-nodes-rename-leaves-writes-behind](other-nodes-rename-leaves-writes-behind.md): A rename on another node leaves a file's last writes behind
- [other-nodes-rewrite-drops-earlier-writes](other-nodes-rewrite-drops-earlier-writes.md): Rotating a log on one node dropped the lines that were staged on another
- [other-sites-read-uncommitted-transaction](other-sites-read-uncommitted-transaction.md): Other sites read a transaction that was never committed
- [other-spelling-changes-working-directory](other-spelling-changes-working-directory.md): Where case is ignored, another user's spelling changes what `getcwd` says, and git then sees no changes
- [other-threads-file-turns-reload-into-conflict](other-threads-file-turns-reload-into-conflict.md): Another thread's new file turns an editor's reload into a conflict
- [outdated-connection-calls-database-malformed](outdated-connection-calls-database-malformed.md): A checkpoint by a connection whose database has been replaced says "malformed", though nothing is
- [overlapping-locks-withhold-all-later-saves](overlapping-locks-withhold-all-later-saves.md): After two locks had overlapped once, no unlock sent the file to other sites
- [overwrite-through-duplicate-undoes-its-saves](overwrite-through-duplicate-undoes-its-saves.md): A program that overwrote a file again and again through duplicates of one descriptor lost its saves in a crash
- [overwritten-stream-is-opened-up-with-its-file](overwritten-stream-is-opened-up-with-its-file.md): A stream that is being overwritten is opened up with its file
- [own-move-makes-needless-copy](own-move-makes-needless-copy.md): A program that moves another site's file to a name, and then saves there, makes a copy
- [own-save-hidden-by-fork-or-draft](own-save-hidden-by-fork-or-draft.md): A site's own save was out of sight for a while, in three more ways
- [own-save-is-withdrawn-beside-a-revived-side](own-save-is-withdrawn-beside-a-revived-side.md): A site hides its own save when another side of the conflict is revived
- [owner-reads-withheld-bytes](owner-reads-withheld-bytes.md): A file's owner reads bytes that were written over on a node that cannot save
- [packed-database-stays-without-its-log](packed-database-stays-without-its-log.md): A deleted database stays in sight without its last commits
- [parted-file-stays-held](parted-file-stays-held.md): A file stayed held after its program had closed it
- [parted-twin-keeps-unfinished-state](parted-twin-keeps-unfinished-state.md): A merged file that parts while it is being written leaves an unfinished state in the other file
- [parted-twin-leaves-its-directory-for-good](parted-twin-leaves-its-directory-for-good.md): A merged file that is written in a private directory leaves its own for good
- [patch-overwrites-own-conflict-copy](patch-overwrites-own-conflict-copy.md): A patch wiped out its own program's conflict copy
- [patched-header-publishes-half-a-save](patched-header-publishes-half-a-save.md): Half a save was published if its program had closed a duplicate while the file was still empty
- [patcher-publishes-half-a-rewrite](patcher-publishes-half-a-rewrite.md): Patching and syncing a file that another program was overwriting in place sent the half to other sites
- [pause-after-checkpoint-corrupts-database](pause-after-checkpoint-corrupts-database.md): A pause after a checkpoint corrupted a database
- [pause-below-the-level-fails-rename](pause-below-the-level-fails-rename.md): Below level 5, a pause makes the rename of an open file fail
- [pause-between-commands-publishes-half](pause-between-commands-publishes-half.md): A pause between a script's commands publishes half its output
- [pause-drops-commits-of-new-sqlite](pause-drops-commits-of-new-sqlite.md): A pause dropped the commits of a recent SQLite
- [pause-drops-commits-that-truncate](pause-drops-commits-that-truncate.md): A pause loses unsynced commits of a connection that truncates its journal and never unlocks
- [pause-drops-confirmed-commits](pause-drops-confirmed-commits.md): A pause loses commits that SQLite has confirmed
- [pause-drops-exclusive-commits](pause-drops-exclusive-commits.md): A pause lost unsynced commits of a connection that never unlocks
- [pause-during-upgrade-costs-save-its-name](pause-during-upgrade-costs-save-its-name.md): A pause during an upgrade costs a save its name
- [pause-hides-new-file-until-saved](pause-hides-new-file-until-saved.md): After a pause, a file that was only created has no name until it is saved
- [pause-in-a-save-sends-edit-to-backup](pause-in-a-save-sends-edit-to-backup.md): Another site's edit followed a drawing to its `.bak`, if the node was paused
- [pause-removes-exclusive-lock-file](pause-removes-exclusive-lock-file.md): An `O_EXCL` lock file vanished with its paused node, and came back
- [pause-rolls-back-commit-beside-open-query](pause-rolls-back-commit-beside-open-query.md): A pause rolled back a commit that was made beside an open query
- [pause-turns-chgrp-into-private-file](pause-turns-chgrp-into-private-file.md): A `chgrp` during a pause made a file private
- [pause-undoes-chmod-of-file-being-rewritten](pause-undoes-chmod-of-file-being-rewritten.md): After a pause, a `chmod` of a file that was being rewritten was undone
- [pause-undoes-closed-truncation](pause-undoes-closed-truncation.md): After a pause, a file that was emptied and closed had its old bytes again
- [pause-unprotects-running-program](pause-unprotects-running-program.md): After a pause of its node a running program can be overwritten
- [paused-link-passes-for-absent-bytes](paused-link-passes-for-absent-bytes.md): A paused link passes for a site that lacks the bytes
- [paused-node-grants-lock-that-another-holds](paused-node-grants-lock-that-another-holds.md): A paused node grants a lock that another node holds
- [paused-node-overwrites-saved-line](paused-node-overwrites-saved-line.md): After a pause, a seek found the old end of a file
- [paused-node-reads-old-version](paused-node-reads-old-version.md): After a pause, an open file read as it had been
- [paused-node-sends-old-version](paused-node-sends-old-version.md): `sendfile` on a paused node sends an old version
- [paused-node-stays-behind-on-busy-site](paused-node-stays-behind-on-busy-site.md): A paused node stayed behind on a busy site
- [paused-node-undoes-sqlite-commits](paused-node-undoes-sqlite-commits.md): A paused transaction undid another node's commits
- [paused-save-by-delete-and-create-loses-its-name](paused-save-by-delete-and-create-loses-its-name.md): A save by delete and create that outlasted a pause of its node ended as a conflict copy
- [pending-delete-strips-newer-versions-streams](pending-delete-strips-newer-versions-streams.md): A delete that waited for a viewer took a newer version's streams
- [plain-join-supersedes-working-site](plain-join-supersedes-working-site.md): A second join superseded a site that had not yet had a link
- [plain-rename-passes-for-broken-save](plain-rename-passes-for-broken-save.md): A plain rename leaves a conflict copy under the old name
- [power-cut-forgets-samba-editor](power-cut-forgets-samba-editor.md): After a lone node's power cut, a stale editor behind Samba leaves no copy
- [power-cut-gives-inode-number-to-another-file](power-cut-gives-inode-number-to-another-file.md): Power cut gives inode number to another file
- [power-cut-while-a-node-joins-forks-the-site](power-cut-while-a-node-joins-forks-the-site.md): A power cut while a node joined forked the site
- [previews-keep-what-should-be-gone](previews-keep-what-should-be-gone.md): With previews, a site kept a save or a copy that the simulator expected to be gone
- [primary-commits-save-that-its-bucket-has-lost](primary-commits-save-that-its-bucket-has-lost.md): The primary calls a save committed whose bytes its bucket had lost before
- [private-work-is-not-moved-out](private-work-is-not-moved-out.md): `restore --at` can move a folder out of a private one, with a new file in it that is still open
- [program-starts-beside-writer-on-another-node](program-starts-beside-writer-on-another-node.md): A program can be started while another node has its file open for writing
- [program-that-copies-its-database-sends-live-log](program-that-copies-its-database-sends-live-log.md): A program that copies its own database sends its live log to other sites
- [prune-deletes-pack-that-newest-backup-needs](prune-deletes-pack-that-newest-backup-needs.md): Pruning deleted a pack that the newest backup needed
- [prune-frees-nothing-in-locked-bucket](prune-frees-nothing-in-locked-bucket.md): Pruning said that it had freed room which a bucket kept
- [prune-keeps-only-damaged-backup](prune-keeps-only-damaged-backup.md): Pruning removed the last sound backup
- [pruning-keeps-only-the-damaged-backup](pruning-keeps-only-the-damaged-backup.md): The nightly pruning kept only a rotten backup
- [published-backup-is-closed-by-an-edit](published-backup-is-closed-by-an-edit.md): A file that was handed out under a backup's name is closed
- [quarantine-merges-two-projects](quarantine-merges-two-projects.md): Two closed projects' folders of one name merge in `Quarantine/`
- [quota-counts-writes-that-were-thrown-away](quota-counts-writes-that-were-thrown-away.md): A quota counted writes that had been thrown away
- [quota-refuses-rewrite-at-same-size](quota-refuses-rewrite-at-same-size.md): Over a quota, a rewrite at the same size was refused beside `tail -f`
- [quota-refuses-same-size-beside-reader](quota-refuses-same-size-beside-reader.md): Over a quota, a rewrite at the same size was refused beside a viewer
- [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md): When nodes race to move the same directories, a call gets `ESTALE`, or one node lists a directory as empty
- [reader-at-restored-site-sets-database-back](reader-at-restored-site-sets-database-back.md): A database that a backup had caught took the name from its newer version
- [reader-on-other-node-empties-samba-stream](reader-on-other-node-empties-samba-stream.md): A reader on another node empties a stream that is being saved
- [readers-fsync-publishes-half-a-rewrite](readers-fsync-publishes-half-a-rewrite.md): A reader's sync sent half a rewrite to other sites
- [readers-index-reverts-committed-shapefile](readers-index-reverts-committed-shapefile.md): A reader's index reverts a committed shapefile
- [readers-unlock-drops-anothers-writes](readers-unlock-drops-anothers-writes.md): On a full disk, a reader's unlock threw another user's writes away
- [reading-a-link-is-not-seeing-it](reading-a-link-is-not-seeing-it.md): A program that had read a symbolic link still made a conflict by replacing it
- [reading-database-copy-takes-originals-log](reading-database-copy-takes-originals-log.md): Reading a database's conflict copy takes the original's log
- [reading-in-two-opens-passes-for-a-glance](reading-in-two-opens-passes-for-a-glance.md): A program that reloads a file in parts leaves a conflict copy
- [readme-vessel-cannot-grow](readme-vessel-cannot-grow.md): A vessel that joined as the README says could not get a second node
- [rebuild-is-silent-on-files-that-backup-lacks](rebuild-is-silent-on-files-that-backup-lacks.md): A rebuild said nothing of the files that its backup lacked
- [recover-refuses-stuck-site](recover-refuses-stuck-site.md): `recover` refused a site that was stuck
- [recover-without-the-bytes-holds-up-the-fleet](recover-without-the-bytes-holds-up-the-fleet.md): A site recovered without a save's bytes held up the fleet
- [recovered-heir-takes-office-without-the-bytes](recovered-heir-takes-office-without-the-bytes.md): A recovered site became the primary without the bytes of committed files
- [recovered-site-holds-up-every-wait](recovered-site-holds-up-every-wait.md): A save whose bytes died with a server held up `wait` ashore
- [recovered-site-never-fetches-missing-files](recovered-site-never-fetches-missing-files.md): After a recovery, `wait` returned while files could not be read
- [redirect-publishes-empty-file](redirect-publishes-empty-file.md): A crash or a backup in the middle of `command > file` published an empty file
- [redo-deletes-file-that-has-moved](redo-deletes-file-that-has-moved.md): `resolve --id --redo` deleted a file that was no longer at the path which had been listed
- [refilled-file-is-copied-every-time](refilled-file-is-copied-every-time.md): A program that appended to a file which another had emptied got a copy of its own last save each time
- [refused-close-takes-effect](refused-close-takes-effect.md): A save took effect although its `close` had failed
- [refused-fallocate-empties-file](refused-fallocate-empties-file.md): A refused `fallocate` left an emptied file
- [refused-fallocate-wipes-history](refused-fallocate-wipes-history.md): A refused `fallocate` destroyed all history
- [refused-mapping-fails-samba-reader](refused-mapping-fails-samba-reader.md): A refused save of a mapping made the file unreadable through Samba on other nodes
- [refused-rewrite-corrupts-another-nodes-save](refused-rewrite-corrupts-another-nodes-save.md): A refused rewrite mixed another node's save with the old version
- [refused-save-empties-file](refused-save-empties-file.md): A save that was refused for lack of room left an empty file at every site
- [refused-seed-leaves-a-member-behind](refused-seed-leaves-a-member-behind.md): A join from a damaged seed is refused, but leaves a member that has no node
- [refused-temporary-takes-vacated-name](refused-temporary-takes-vacated-name.md): On a full disk, half a temporary file took the name of a file that had just been removed
- [refused-write-is-read-back](refused-write-is-read-back.md): A reader saw bytes that had been refused
- [rehearsed-upgrade-takes-live-nodes-bucket](rehearsed-upgrade-takes-live-nodes-bucket.md): Rehearsing an upgrade on a snapshot deleted the live node's files
- [rekey-as-root-locks-the-service-out](rekey-as-root-locks-the-service-out.md): `rekey` as root locked the service out
- [relayed-preview-lacks-moved-backup](relayed-preview-lacks-moved-backup.md): A preview that a third site makes lacks a backup which is not beside its file
- [relayed-save-is-given-up-behind-cut](relayed-save-is-given-up-behind-cut.md): A relayed save is given up behind a cut
- [reload-after-restart-leaves-needless-copy](reload-after-restart-leaves-needless-copy.md): An editor that reloads its own save after a restart leaves a needless copy
- [removed-access-list-opens-file-to-group](removed-access-list-opens-file-to-group.md): Removing an access list gave the group the mask that another site had widened
- [removed-copy-takes-paused-save-along](removed-copy-takes-paused-save-along.md): Deleting a paused writer's copy loses its later save
- [removed-folder-pushes-its-successor-aside](removed-folder-pushes-its-successor-aside.md): A removed folder came back and took the name of a new, private one
- [removed-learner-leaves-unreadable-file](removed-learner-leaves-unreadable-file.md): After the removal of a node without a vote, a site showed a file that no node had
- [removed-pipe-goes-stale](removed-pipe-goes-stale.md): `fstat` of a named pipe that had been removed failed with `ESTALE`
- [removing-a-silent-node-drops-only-copy](removing-a-silent-node-drops-only-copy.md): Removing a node that was silent dropped the only copy of a file
- [rename-after-pause-moves-old-version](rename-after-pause-moves-old-version.md): After a pause, renaming a file that was being rewritten moved its old version
- [rename-before-close-empties-the-file](rename-before-close-empties-the-file.md): Renaming a file before closing it emptied the drawing that it replaced
- [rename-during-pause-parts-file-from-its-save](rename-during-pause-parts-file-from-its-save.md): A rename during a pause parts a file from its save
- [rename-kills-directory-moved-elsewhere](rename-kills-directory-moved-elsewhere.md): A directory that another node has moved into another parent can be listed as empty
- [rename-kills-directory-that-has-moved](rename-kills-directory-that-has-moved.md): A directory that another node had moved was listed as empty on one node
- [rename-moves-anothers-directory](rename-moves-anothers-directory.md): A rename could give another user's directory a new parent
- [rename-of-reopened-temporary-empties-the-file](rename-of-reopened-temporary-empties-the-file.md): A file from `mktemp` that was renamed over another before its close showed empty at other sites, and stayed so after a crash
- [rename-through-alias-leaves-old-working-directory](rename-through-alias-leaves-old-working-directory.md): `getcwd` keeps a folder's old name after a rename beneath another spelling
- [rename-to-backup-hides-earlier-save](rename-to-backup-hides-earlier-save.md): A file that is saved and then renamed to a backup's name is missing until its bytes arrive
- [rename-to-old-drops-another-sites-chmod](rename-to-old-drops-another-sites-chmod.md): A rename to `.old` drops another site's `chmod`
- [rename-to-old-exposes-file-that-was-moved-and-deleted](rename-to-old-exposes-file-that-was-moved-and-deleted.md): A rename to a backup's name exposes a file that was put away and deleted
- [rename-to-old-leaves-moved-file-in-the-open](rename-to-old-leaves-moved-file-in-the-open.md): A rename to `.old` leaves a file in the open that its owner has moved to a closed folder
- [renamed-copy-leaves-name-missing](renamed-copy-leaves-name-missing.md): If a conflict copy is renamed before the primary has the original's bytes, the original's name is missing until they land
- [renamed-copys-saves-show-under-originals-name](renamed-copys-saves-show-under-originals-name.md): A renamed copy's saves showed under the original's name
- [renamed-database-leaves-commits-behind](renamed-database-leaves-commits-behind.md): A database that is renamed while open leaves its commits behind
- [renamed-draft-hides-its-first-sealing](renamed-draft-hides-its-first-sealing.md): A restored site that renamed a draft left other sites without that file for a while
- [renamed-drawing-passes-for-backup](renamed-drawing-passes-for-backup.md): An editor that renames a drawing and makes another under the old name can replace a file unseen
- [renamed-old-revision-leaks](renamed-old-revision-leaks.md): Renaming a withheld old revision opened it to everybody
- [renames-crawl-on-a-full-disk](renames-crawl-on-a-full-disk.md): On a full disk, a rename that needed no room took 5 s
- [renumbering-beside-editor-makes-needless-copy](renumbering-beside-editor-makes-needless-copy.md): Renumbering with `mv` beside an idle editor leaves a needless copy
- [renumbering-misplaces-edit](renumbering-misplaces-edit.md): Renumbering drawings put another site's edit on the wrong one
- [reopened-conflict-credits-wrong-site](reopened-conflict-credits-wrong-site.md): A reopened conflict credited each version to the wrong site
- [reopened-output-of-appender-publishes-fragment](reopened-output-of-appender-publishes-fragment.md): A job that appends to its output, and opens that again, publishes a fragment
- [reopened-output-publishes-half-a-file](reopened-output-publishes-half-a-file.md): A job that opened its own output again published half a file
- [repairs-from-another-site-crawl](repairs-from-another-site-crawl.md): Repairs from another site stopped after the first thousand
- [repeated-draft-opens-private-file](repeated-draft-opens-private-file.md): A restored site brings a deleted private file back into a folder that has been opened since
- [repeated-setfacl-undoes-another-sites-chmod](repeated-setfacl-undoes-another-sites-chmod.md): Repeating an earlier `setfacl` undoes another site's `chmod`, and opens the file
- [repeated-transaction-takes-quadratic-work](repeated-transaction-takes-quadratic-work.md): A transaction that was tried again after a rollback took quadratic work
- [replaced-backup-becomes-new-file](replaced-backup-becomes-new-file.md): Replacing a backup within 2 s of deleting and rewriting its document can make it a new file, with no history
- [replaced-file-leaves-directory-its-old-date](replaced-file-leaves-directory-its-old-date.md): At other sites, a directory whose date was once set keeps it when a file in it is replaced
- [replaced-file-seems-to-move-back](replaced-file-seems-to-move-back.md): A save by replacement made a new file, just after the drawing had been renamed and replaced
- [replaced-file-takes-its-name-back](replaced-file-takes-its-name-back.md): A replaced log took its name back from the new one
- [replaced-save-is-out-of-sight](replaced-save-is-out-of-sight.md): A site shows neither its own save nor what has replaced it, until that arrives
- [replacing-a-node-loses-history](replacing-a-node-loses-history.md): Replacing a server lost the history
- [replay-benchmark-trees-differ](replay-benchmark-trees-differ.md): The replay benchmark ended with trees that differ, and inode numbers used twice
- [rescue-at-primary-trusts-dead-link](rescue-at-primary-trusts-dead-link.md): A rescue at the primary trusts a link that has just died
- [rescue-at-retired-primary-finds-nothing](rescue-at-retired-primary-finds-nothing.md): The rescue at a retired primary found nothing
- [rescue-exposes-private-files](rescue-exposes-private-files.md): The rescue at a retired site opened private files
- [rescue-leaves-out-file-renamed-meanwhile](rescue-leaves-out-file-renamed-meanwhile.md): A rescue leaves out a file that is renamed meanwhile
- [rescue-leaves-out-names](rescue-leaves-out-names.md): The rescue at a retired site left out renames, empty files and directories
- [rescue-passes-over-devices-and-sockets](rescue-passes-over-devices-and-sockets.md): A rescue left out devices and sockets in silence
- [rescue-skips-what-the-lost-primary-had](rescue-skips-what-the-lost-primary-had.md): A rescue left out a save that only a lost primary had received
- [rescue-takes-half-a-rewrite-for-the-file](rescue-takes-half-a-rewrite-for-the-file.md): A rescue had half a rewrite in place of the saved file
- [rescue-takes-log-without-its-database](rescue-takes-log-without-its-database.md): A rescue takes a database's log without the database
- [rescued-backup-gets-next-backups-bytes](rescued-backup-gets-next-backups-bytes.md): A backup that is renamed to keep it gets the bytes of another site's next backup
- [reset-empties-primary-after-handover](reset-empties-primary-after-handover.md): `reset` emptied the primary's only node after a handover
- [reset-founds-a-second-site](reset-founds-a-second-site.md): `reset` founded a second site on a guess
- [reset-of-every-node-never-starts](reset-of-every-node-never-starts.md): A site whose every node was reset never started
- [reset-vessel-never-finds-new-primary](reset-vessel-never-finds-new-primary.md): A vessel that was reset never found the new primary
- [reset-waits-for-node-that-never-joined](reset-waits-for-node-that-never-joined.md): `reset` counted on a node that had never finished joining
- [resolve-deletes-copy-in-moved-directory](resolve-deletes-copy-in-moved-directory.md): `resolve --id` deleted a copy whose directory was no longer at the path that was listed
- [resolve-deletes-copy-that-lost-its-name](resolve-deletes-copy-that-lost-its-name.md): `resolve --id` deleted a version that was no longer at the path which had been listed
- [resolve-does-not-keep-withheld-version](resolve-does-not-keep-withheld-version.md): A withheld version that one site kept was lost when another kept the copy
- [resolve-drops-saves-of-open-file](resolve-drops-saves-of-open-file.md): Settling a conflict dropped the saves of a program that had the losing file open
- [resolve-lingers-into-backup](resolve-lingers-into-backup.md): A `resolve` just before a backup put a deleted version in `Recovered/` after the restore
- [rest-of-renamed-files-stream-goes-into-the-old](rest-of-renamed-files-stream-goes-into-the-old.md): After a rename, the rest of a broken stream goes into the old one
- [restart-beside-twins-gives-up-save](restart-beside-twins-gives-up-save.md): While a site runs twice, a restart of another site gives up a save that is under way
- [restart-forgets-lost-lock](restart-forgets-lost-lock.md): After a restart, a program that had lost its lock could save
- [restart-forgets-stale-editor](restart-forgets-stale-editor.md): After a restart of its node, an editor overwrote a version that it had not seen
- [restarted-node-lets-editor-replace-its-copy](restarted-node-lets-editor-replace-its-copy.md): After a restart, an editor's save replaced a conflict copy that it was not made from
- [restarted-witness-lets-primarys-twin-go](restarted-witness-lets-primarys-twin-go.md): `wait` lets one of two copies of a site go with a save
- [restore-across-a-restart-brings-older-file](restore-across-a-restart-brings-older-file.md): `restore` brought back an earlier file of that name, and reported success
- [restore-after-undelete-returns-file-to-former-owner](restore-after-undelete-returns-file-to-former-owner.md): Once a file has been deleted and restored, `restore --version` gives it back to a former owner
- [restore-brings-back-stale-database-log](restore-brings-back-stale-database-log.md): `restore --since` brought an old log back beside a live database
- [restore-changes-synced-open-file](restore-changes-synced-open-file.md): A restore changes a file that is synced and still open
- [restore-drops-open-databases-transactions](restore-drops-open-databases-transactions.md): Restoring a database that was deleted while open leaves out the last commits in its log, and succeeds
- [restore-drops-original-of-conflict](restore-drops-original-of-conflict.md): Restoring a directory brought back a conflict copy without its original
- [restore-follows-wrong-clock](restore-follows-wrong-clock.md): A wrong clock made `restore` choose an older file of that name
- [restore-gives-file-back-to-former-owner](restore-gives-file-back-to-former-owner.md): When root restores an earlier version, the file goes back to a user from whom it has been taken
- [restore-gives-name-to-file-that-was-replaced](restore-gives-name-to-file-that-was-replaced.md): After a file is moved over another and deleted at once, `restore` brings back the one that it replaced
- [restore-gives-revoked-rights-back](restore-gives-revoked-rights-back.md): A restore gives a revoked right back
- [restore-goes-ahead-under-writing-workstation](restore-goes-ahead-under-writing-workstation.md): A restore succeeded under a workstation that was writing the file
- [restore-into-another-users-place](restore-into-another-users-place.md): `restore` put private files into another user's directory of the same name
- [restore-leaves-attributes-copy](restore-leaves-attributes-copy.md): `restore --at` leaves a later conflict copy of an attribute
- [restore-leaves-copy-of-edit-after-skipped-move](restore-leaves-copy-of-edit-after-skipped-move.md): `restore --at` left a conflict copy of an edit that had followed a move
- [restore-leaves-out-file-just-moved-in](restore-leaves-out-file-just-moved-in.md): `restore` of a folder leaves out, in silence, a file that was moved in just before its delete
- [restore-leaves-out-live-database-log](restore-leaves-out-live-database-log.md): A restore left out a log that its database needed
- [restore-leaves-out-log-copied-a-second-earlier](restore-leaves-out-log-copied-a-second-earlier.md): A restore leaves out a log that was copied in some time before its database
- [restore-leaves-out-log-that-was-copied-first](restore-leaves-out-log-that-was-copied-first.md): A restore leaves out a log that was copied in just before its database
- [restore-leaves-out-rotated-file](restore-leaves-out-rotated-file.md): `restore` of a folder leaves out, in silence, a file that was rotated into it just before its delete
- [restore-leaves-out-young-links-and-empty-files](restore-leaves-out-young-links-and-empty-files.md): A restore leaves out young links and empty files in silence
- [restore-locks-team-out-in-silence](restore-locks-team-out-in-silence.md): A restore locks the team out of a file in silence
- [restore-merges-private-directory](restore-merges-private-directory.md): `restore` merged a private directory into an open one of the same name
- [restore-of-large-folder-splits-unit](restore-of-large-folder-splits-unit.md): The restore of a large folder splits a shapefile, or a database from its log
- [restore-overwrites-running-program](restore-overwrites-running-program.md): `restore --version` overwrites a program that is running
- [restore-passes-over-short-lived-file](restore-passes-over-short-lived-file.md): A file that lived for under 2 s is not in the history, and `restore` brings back the one before it
- [restore-puts-old-log-beside-replaced-database](restore-puts-old-log-beside-replaced-database.md): A restore put an old log beside a database that had been copied over with its date
- [restore-removes-work-that-it-never-showed](restore-removes-work-that-it-never-showed.md): `restore --at` removed a save that its plan had not shown
- [restore-replaces-sound-file-from-damaged-bucket](restore-replaces-sound-file-from-damaged-bucket.md): A restore put a version that the bucket had spoilt over a sound file
- [restore-replaces-sound-file-with-damaged-version](restore-replaces-sound-file-with-damaged-version.md): A restore puts a damaged version in the place of a sound file
- [restore-silently-leaves-out-colleagues-files](restore-silently-leaves-out-colleagues-files.md): A restore leaves out colleagues' files in silence
- [restore-since-forgets-clock-step-at-boot](restore-since-forgets-clock-step-at-boot.md): At a boot the node forgets that its clock was put forward
- [restore-since-misses-delete-in-whole-state](restore-since-misses-delete-in-whole-state.md): `restore --since` missed a slow clock's delete that came with a whole state
- [restore-since-misses-slow-clocks-delete](restore-since-misses-slow-clocks-delete.md): `restore --since` missed a delete that was made under a slow clock
- [restore-skips-directory-behind-copy](restore-skips-directory-behind-copy.md): Of a file and a directory that wanted one name, `restore` brought back only one
- [restore-splices-file-that-workstation-writes](restore-splices-file-that-workstation-writes.md): A restore between a workstation's writes through NFS splices two versions
- [restore-swaps-locked-database](restore-swaps-locked-database.md): `restore --version` replaced a database in the middle of a transaction
- [restore-to-a-time-leaves-out-open-log](restore-to-a-time-leaves-out-open-log.md): `restore --at` leaves out, in silence, a log that was open then and has been deleted
- [restore-to-a-time-leaves-out-renamed-open-log](restore-to-a-time-leaves-out-renamed-open-log.md): `restore --at` leaves out a new file that stayed open while it was renamed and deleted
- [restored-bucket-node-starts-in-outage](restored-bucket-node-starts-in-outage.md): A node that was restored while its bucket was down lost old files
- [restored-draft-goes-while-its-entry-is-held](restored-draft-goes-while-its-entry-is-held.md): A restored site shows an older version while its own entry is held
- [restored-folder-brings-back-stale-log](restored-folder-brings-back-stale-log.md): Restoring a deleted folder brought an old log back with its newer database
- [restored-folder-loses-its-quota](restored-folder-loses-its-quota.md): A restored folder had lost its quota
- [restored-folder-loses-quota-to-stopgap](restored-folder-loses-quota-to-stopgap.md): A restored folder lost its quota to a stopgap that had been moved away
- [restored-folder-moves-away-from-its-quota](restored-folder-moves-away-from-its-quota.md): A restored folder that is moved leaves its quota behind
- [restored-former-primary-never-rejoins](restored-former-primary-never-rejoins.md): A restored former primary never rejoined
- [restored-half-passes-for-whole](restored-half-passes-for-whole.md): A restored half of a file passes for whole
- [restored-heir-makes-commit-tentative](restored-heir-makes-commit-tentative.md): A committed save can be called tentative again if the heir is restored during a handover
- [restored-preview-brings-deleted-file-back](restored-preview-brings-deleted-file-back.md): A site that was restored with a preview brought the file back after it had been deleted
- [restored-primary-forgets-older-fallback](restored-primary-forgets-older-fallback.md): A version was called committed after a handover, though the new primary lacked it
- [restored-rename-to-backup-leaves-record](restored-rename-to-backup-leaves-record.md): A restored site listed a conflict with itself, over a file that nobody had touched again
- [restored-site-copies-draft-that-it-overwrites](restored-site-copies-draft-that-it-overwrites.md): A restored site's new save became a conflict copy of the one that it had overwritten
- [restored-site-drops-draft-of-dismissed-loss](restored-site-drops-draft-of-dismissed-loss.md): A restored site drops a save that only its backup has, if the record of that loss has been dismissed
- [restored-site-drops-draft-of-rotated-log](restored-site-drops-draft-of-rotated-log.md): A restored site drops the last bytes of a log that was rotated
- [restored-site-drops-file-that-moved-back](restored-site-drops-file-that-moved-back.md): A restored site deleted a new file that had been moved and moved back
- [restored-site-goes-back-to-version-that-record-keeps](restored-site-goes-back-to-version-that-record-keeps.md): A restored site goes back to an older version that a lasting record keeps
- [restored-site-hides-its-forgotten-save](restored-site-hides-its-forgotten-save.md): A restored site stopped showing its own save until a fork landed
- [restored-site-honours-used-token](restored-site-honours-used-token.md): A restored site honoured a used token again
- [restored-site-leaves-empty-copy-of-finished-save](restored-site-leaves-empty-copy-of-finished-save.md): A restored site leaves an empty copy of a save that was finished
- [restored-site-leaves-needless-copy](restored-site-leaves-needless-copy.md): A restored site that cannot learn of its past repeats a save or a rename
- [restored-site-moves-drawing-to-its-backup](restored-site-moves-drawing-to-its-backup.md): A site that is restored from the middle of a save moves the committed drawing to its backup's name
- [restored-site-overrules-unseen-keep](restored-site-overrules-unseen-keep.md): A restored site removed a version that another site had chosen to keep
- [restored-site-repeats-draft-while-catching-up](restored-site-repeats-draft-while-catching-up.md): A restored site with its links up took its own saves for lost, and repeated its drafts
- [restored-site-repeats-file-renamed-and-deleted](restored-site-repeats-file-renamed-and-deleted.md): A restored site repeats a new file that has since been renamed and deleted
- [restored-site-repeats-renamed-file](restored-site-repeats-renamed-file.md): A restored site repeats a new file that has since been renamed
- [restored-site-repeats-unheard-draft](restored-site-repeats-unheard-draft.md): A restored site that could not learn of its past brought a deleted file back, unnoticed
- [restored-site-shows-one-version-thrice](restored-site-shows-one-version-thrice.md): A restored site listed a conflict copy that it could not find again
- [restored-site-waits-for-nothing](restored-site-waits-for-nothing.md): `hawser wait` at a restored site returned while it showed the backup's tree
- [restored-work-is-overwritten-without-record](restored-work-is-overwritten-without-record.md): Restored work is overwritten without record
- [resumed-overwrite-mixes-old-and-new-stream](resumed-overwrite-mixes-old-and-new-stream.md): A resumed overwrite keeps the old streams, and a write to one mixes both
- [resumed-samba-rewrite-mixes-two-versions](resumed-samba-rewrite-mixes-two-versions.md): A rewrite that is resumed after a lost connection mixes two versions
- [resumed-upload-is-added-to-old-version](resumed-upload-is-added-to-old-version.md): A resumed upload was added to the old version
- [retired-site-confirms-saves](retired-site-confirms-saves.md): A retired site went on confirming saves that reached nobody
- [retired-sites-bundle-brings-no-missing-save](retired-sites-bundle-brings-no-missing-save.md): A bundle that comes after its vessel's retirement does not bring back a missing save
- [retired-sites-missing-save-has-no-record](retired-sites-missing-save-has-no-record.md): No record said that a retired site's save was missing
- [retiring-absent-site-skips-the-bucket](retiring-absent-site-skips-the-bucket.md): Retiring an absent site skips the bucket if any file is incoming
- [retiring-after-wait-loses-relayed-file](retiring-after-wait-loses-relayed-file.md): Retiring a site after `hawser wait` lost a file that it held for another
- [retiring-again-gives-up-known-history](retiring-again-gives-up-known-history.md): Retiring a site again after its link broke gives up its history
- [retiring-at-another-node-gives-up-history](retiring-at-another-node-gives-up-history.md): Repeating a refused retirement at another node gives the site's history up
- [retiring-deletes-committed-file](retiring-deletes-committed-file.md): Retiring a site deleted a committed drawing
- [retiring-deletes-renamed-file](retiring-deletes-renamed-file.md): Retiring a site deleted a file that it had edited and renamed over another
- [retiring-drops-only-sound-copy](retiring-drops-only-sound-copy.md): Retiring a site drops the only sound copy of a file
- [retiring-drops-only-sound-old-version](retiring-drops-only-sound-old-version.md): Retiring a site drops the only sound copy of a deleted file
- [retiring-drops-version-of-absent-author](retiring-drops-version-of-absent-author.md): Retiring an absent site drops the last copy of an old version whose author is away, and has lost it
- [retiring-drops-version-that-site-only-fetched](retiring-drops-version-that-site-only-fetched.md): Retiring an absent site dropped the last copy of an old version that another site had saved
- [retiring-is-refused-for-versions-site-never-had](retiring-is-refused-for-versions-site-never-had.md): An absent site could not be retired because of versions that it never had
- [retiring-is-refused-with-nothing-to-lose](retiring-is-refused-with-nothing-to-lose.md): Retiring a lost site is refused although nothing would leave with it
- [retiring-overlooks-object-lost-from-bucket](retiring-overlooks-object-lost-from-bucket.md): A site retired with the only copy of what the primary's bucket had lost
- [retiring-passes-over-announced-saves](retiring-passes-over-announced-saves.md): Retiring passes over saves that were only announced
- [retiring-reads-bucket-chunk-by-chunk](retiring-reads-bucket-chunk-by-chunk.md): A retirement read a bucket one chunk at a time
- [retiring-takes-word-of-third-sites-bucket](retiring-takes-word-of-third-sites-bucket.md): A retirement takes the word of a third site's bucket
- [retried-overwrite-over-quota-empties-file](retried-overwrite-over-quota-empties-file.md): A program that tried a refused save again emptied the file
- [retried-save-leaves-needless-copy](retried-save-leaves-needless-copy.md): A save by delete and create that is tried again after a crash leaves a needless copy
- [retry-that-rolls-back-empties-file-on-full-disk](retry-that-rolls-back-empties-file-on-full-disk.md): A second try that rolls back empties the file on a full disk
- [return-to-removed-directory-stalls-saves](return-to-removed-directory-stalls-saves.md): A vessel's return to a removed directory stalled the office's saves
- [returning-node-bars-recovered-site](returning-node-bars-recovered-site.md): A node that a recovered site never knew stopped it for good
- [returning-node-misses-samba-editor](returning-node-misses-samba-editor.md): An editor behind Samba replaced a version that it never saw, through a node that was down when it read the file
- [returning-primary-shortens-default-retention](returning-primary-shortens-default-retention.md): A returning primary shortens the default retention
- [returning-primary-shortens-retention](returning-primary-shortens-retention.md): A returning primary shortened the retention
- [revived-directory-respells-another](revived-directory-respells-another.md): A revived directory changes the spelling of the one that it merges with
- [revived-version-called-committed](revived-version-called-committed.md): A version that the primary lacked was called committed
- [revoked-site-signs-entries-in-a-bundle](revoked-site-signs-entries-in-a-bundle.md): A stolen node's changes got in through a bundle, after its keys were revoked
- [rewrite-over-quota-replaces-old-version](rewrite-over-quota-replaces-old-version.md): A rewrite that the quota had refused replaced the whole version
- [rewrite-through-duplicate-undoes-its-saves](rewrite-through-duplicate-undoes-its-saves.md): A program that saved again and again through duplicates of one descriptor lost every save in a crash
- [rewriting-in-place-gives-false-enospc](rewriting-in-place-gives-false-enospc.md): Rewriting a file's blocks again and again gave `ENOSPC` on an empty disk
- [root-deleting-attributes-wedges-node](root-deleting-attributes-wedges-node.md): Root could stop a full node by deleting files with large attributes
- [roots-chmod-by-handle-opens-another-file](roots-chmod-by-handle-opens-another-file.md): Root's `chmod` through an `O_PATH` descriptor opened up another user's file
- [rsync-deletes-file-whose-case-changed](rsync-deletes-file-whose-case-changed.md): rsync deletes a file whose name has changed case
- [rsyncs-delta-passes-for-reading](rsyncs-delta-passes-for-reading.md): `rsync` from another machine replaces another site's version with no copy and no record
- [running-program-is-overwritten-from-another-node](running-program-is-overwritten-from-another-node.md): A running program could be written over from another node
- [running-program-is-overwritten](running-program-is-overwritten.md): A program that was running from the mount could be written over
- [sailed-vessel-hides-offices-drawing](sailed-vessel-hides-offices-drawing.md): A vessel that has sailed hides an office's drawing
- [samba-client-that-leaves-loses-unlocked-records](samba-client-that-leaves-loses-unlocked-records.md): Records that a Windows program has unlocked leave the file when its connection drops
- [samba-close-behind-read-undoes-save](samba-close-behind-read-undoes-save.md): A Samba close behind a read undoes the save
- [samba-delete-is-refused-only-at-close](samba-delete-is-refused-only-at-close.md): A delete through a second node's Samba seems to work, and leaves the file
- [samba-delete-of-renumbered-name-does-nothing](samba-delete-of-renumbered-name-does-nothing.md): A delete through Samba does nothing while the name's earlier holder is open
- [samba-delete-strips-another-files-streams](samba-delete-strips-another-files-streams.md): A delete through Samba took another file's streams
- [samba-delete-strips-streams-of-file-that-stays](samba-delete-strips-streams-of-file-that-stays.md): A delete that was undone had still taken the streams
- [samba-does-not-find-other-unicode-form](samba-does-not-find-other-unicode-form.md): A search through Samba misses a name in another Unicode form
- [samba-handle-follows-rename-on-the-mount](samba-handle-follows-rename-on-the-mount.md): A rename on the mount made the node forget what a Samba client had open
- [samba-hides-valid-name](samba-hides-valid-name.md): Samba left out a name with a private-use character
- [samba-log-line-covers-saved-append](samba-log-line-covers-saved-append.md): A Windows program's line covered a job's saved line
- [samba-misses-file-as-version-arrives](samba-misses-file-as-version-arrives.md): Samba said that a file did not exist just as another site's version of it arrived
- [samba-old-connection-undoes-later-save](samba-old-connection-undoes-later-save.md): An old Samba connection undoes a later save
- [samba-old-handle-renames-and-deletes-newer-version](samba-old-handle-renames-and-deletes-newer-version.md): A Samba client that renames and deletes by an old handle removes a newer version
- [samba-on-two-nodes-replaces-save](samba-on-two-nodes-replaces-save.md): Clients of two nodes' Samba servers both wrote a file that each had to itself
- [samba-open-without-bytes-keeps-no-node-out](samba-open-without-bytes-keeps-no-node-out.md): A Samba handle for deleting, or for a stream, keeps no other node out
- [samba-overwrite-strips-streams-of-unseen-version](samba-overwrite-strips-streams-of-unseen-version.md): An overwrite through Samba took the streams of a version that it had not seen
- [samba-pending-delete-after-renumbering-on-the-mount](samba-pending-delete-after-renumbering-on-the-mount.md): A pending delete through Samba removed a drawing that was renumbered on the same node
- [samba-pending-delete-behind-attribute-handle](samba-pending-delete-behind-attribute-handle.md): A pending delete behind a handle for attributes removed a newer version
- [samba-pending-delete-removes-newer-version](samba-pending-delete-removes-newer-version.md): Samba's pending delete removed a version that had arrived since
- [samba-pending-delete-removes-renumbered-file](samba-pending-delete-removes-renumbered-file.md): A pending delete through Samba removed another drawing that had taken the name
- [samba-pending-delete-takes-open-renumbered-file](samba-pending-delete-takes-open-renumbered-file.md): A pending delete through Samba removed a renumbered drawing that the viewer had just opened
- [samba-pending-delete-takes-own-sites-save](samba-pending-delete-takes-own-sites-save.md): A pending delete through Samba takes a save made at the same site
- [samba-preview-defeats-attribute-handle](samba-preview-defeats-attribute-handle.md): After a preview, a pending delete behind a handle for attributes removed the newer version
- [samba-reconnect-forgets-stale-editor](samba-reconnect-forgets-stale-editor.md): An editor behind Samba replaced a version that it never saw, if its connection had ended meanwhile
- [samba-rename-forgets-open-file](samba-rename-forgets-open-file.md): A rename through Samba made the node forget that a client had the file open
- [samba-rename-moves-another-file](samba-rename-moves-another-file.md): A rename through Samba moves another file
- [samba-rename-replaces-file-saved-meanwhile](samba-rename-replaces-file-saved-meanwhile.md): A rename through Samba replaced a file that was made meanwhile
- [samba-rest-mixes-after-half-is-read-at-next-node](samba-rest-mixes-after-half-is-read-at-next-node.md): The rest of a save went into the old version, after its client had read the half at another node
- [samba-save-after-lost-connection-gets-the-halfs-bytes](samba-save-after-lost-connection-gets-the-halfs-bytes.md): A Samba client's next save gets the bytes of the half that it had abandoned
- [samba-save-is-refused-only-at-close](samba-save-is-refused-only-at-close.md): If a site's other nodes were full, Samba refused a save only at its close, which Windows programs never hear of
- [samba-second-open-hides-conflict](samba-second-open-hides-conflict.md): Through Samba, a second open hid that the client had not seen a version
- [samba-stream-handle-covers-another-sites-save](samba-stream-handle-covers-another-sites-save.md): A write through an open stream covered another site's save
- [samba-stream-saved-through-old-handle-is-dropped](samba-stream-saved-through-old-handle-is-dropped.md): A stream that is saved after a new version has arrived is dropped
- [samba-tree-connect-forgets-open-files](samba-tree-connect-forgets-open-files.md): A second connection to the share made the node forget what a client had open
- [samba-two-renames-take-one-name](samba-two-renames-take-one-name.md): Two renames through Samba both took one free name
- [samba-write-lands-at-the-files-end](samba-write-lands-at-the-files-end.md): A Samba client's next block went to the file's end
- [samba-write-lands-on-its-own-earlier-write](samba-write-lands-on-its-own-earlier-write.md): A Samba client's write lands on its own earlier write
- [samba-writes-land-at-the-wrong-offset](samba-writes-land-at-the-wrong-offset.md): A part of an upload in three parts was nowhere
- [same-mode-again-splits-groups-folder](same-mode-again-splits-groups-folder.md): Giving a group's merged folder the mode that it has already splits it in two
- [save-after-pause-leaves-old-version](save-after-pause-leaves-old-version.md): After a node's pause, a finished rewrite left the old version under the name
- [save-is-backdated](save-is-backdated.md): A save was dated before a backup that had taken the old bytes
- [save-repeated-after-failed-sync-is-lost](save-repeated-after-failed-sync-is-lost.md): A save that was repeated after a failed sync was confirmed, and never reached the disk
- [save-that-replaces-a-lost-one-does-not-arrive](save-that-replaces-a-lost-one-does-not-arrive.md): A save that replaces a lost one does not arrive
- [save-under-absent-vessels-version-never-commits](save-under-absent-vessels-version-never-commits.md): A save stays tentative, and `wait` hangs, while only an absent vessel has the bytes of the next version
- [save-under-other-spelling-undoes-move](save-under-other-spelling-undoes-move.md): A save under another spelling undoes another site's move
- [save-with-new-group-loses-set-id-bit](save-with-new-group-loses-set-id-bit.md): A save that also changed the group lost the set-id bit
- [saved-copy-lets-old-copy-into-the-name](saved-copy-lets-old-copy-into-the-name.md): If a new conflict copy is saved again, an old one can show under the file's name while a newer version is on its way
- [saved-copy-takes-originals-name](saved-copy-takes-originals-name.md): A file that was saved under the name of a conflict copy which had just been renamed took the original's name
- [saves-to-displaced-file-vanish](saves-to-displaced-file-vanish.md): Saves to a file that had become a conflict copy went nowhere
- [saves-to-open-log-never-reach-history](saves-to-open-log-never-reach-history.md): Lines saved to a file that a job holds open never reach the history, so a delete loses them
- [saving-one-part-takes-shapefiles-commit-back](saving-one-part-takes-shapefiles-commit-back.md): Saving one part takes a shapefile's commit back
- [saving-shapefiles-index-opens-withheld-table](saving-shapefiles-index-opens-withheld-table.md): Saving a shapefile's index opens its withheld table
- [scattered-writes-on-two-nodes-hang-the-folder](scattered-writes-on-two-nodes-hang-the-folder.md): Scattered writes beside another node's save hung the folder
- [scratch-drawings-raise-destruction](scratch-drawings-raise-destruction.md): Hundreds of short-lived scratch drawings raise a false `destruction` alarm
- [script-with-mktemp-leaves-no-copy](script-with-mktemp-leaves-no-copy.md): A stale script left no copy if `mktemp` had created the file that it wrote
- [second-git-gc-takes-vessels-own-commits](second-git-gc-takes-vessels-own-commits.md): After a second `git gc` ashore, a vessel's repository has no commits until the second pack has arrived
- [second-lone-disk-runs-as-twin](second-lone-disk-runs-as-twin.md): A disk from a site's second time with one node ran as a twin
- [second-node-founds-twin-site-and-deletes-saves](second-node-founds-twin-site-and-deletes-saves.md): A second node founded its site again, and had unsent saves deleted
- [second-refused-overwrite-empties-file](second-refused-overwrite-empties-file.md): Two refused overwrites left a committed file empty at every site
- [second-renumbering-makes-needless-copy](second-renumbering-makes-needless-copy.md): A second renumbering beside an editor that made the first leaves a needless copy
- [second-retirement-drops-first-sites-history](second-retirement-drops-first-sites-history.md): A second retirement dropped the history that the first had relied on
- [second-settling-discards-unlisted-save](second-settling-discards-unlisted-save.md): Settling a second conflict discards a save that was never listed
- [second-takeover-leaves-two-primaries](second-takeover-leaves-two-primaries.md): A second takeover left two primaries
- [second-writer-lets-refused-rewrite-through](second-writer-lets-refused-rewrite-through.md): With two descriptors on a file, a rewrite that the full disk had refused took the name
- [seed-signs-damaged-pack](seed-signs-damaged-pack.md): A seed with a damaged file passed for sound
- [seeded-join-supersedes-working-site](seeded-join-supersedes-working-site.md): A second seeded join superseded a site that had not yet had a link
- [sendfile-during-truncation-gives-zeros](sendfile-during-truncation-gives-zeros.md): A `sendfile` during a truncation on the same node gave zeros
- [sendfile-of-growing-file-gives-zeros](sendfile-of-growing-file-gives-zeros.md): `sendfile` of a growing file sent zeros
- [sendfile-reads-old-version](sendfile-reads-old-version.md): `sendfile` missed another node's save
- [service-skips-change-of-case](service-skips-change-of-case.md): With `serve --user`, a rename that changed only the case did nothing
- [service-spoils-appends](service-spoils-appends.md): With `serve --user`, appends from several nodes were overwritten and torn
- [service-with-closed-root-maps-old-version](service-with-closed-root-maps-old-version.md): Where the tree's root was closed to the node's user, a mapping missed another node's save
- [set-aside-rewrite-shows-old-bytes](set-aside-rewrite-shows-old-bytes.md): Opening a folder showed bytes whose rewrite had been set aside
- [set-id-bit-passes-to-new-group](set-id-bit-passes-to-new-group.md): A set-group-id bit passes to a group that another site has given the file
- [setfacl-drops-another-sites-set-group-id](setfacl-drops-another-sites-set-group-id.md): `setfacl` undoes, with no record, bits that another site has added to the mode
- [setfacl-undoes-another-sites-chmod](setfacl-undoes-another-sites-chmod.md): `setfacl` at one site undoes another site's `chmod`, and opens the folder
- [settling-by-hand-loses-both-versions](settling-by-hand-loses-both-versions.md): One site deleted the copy, another the original, and both were gone
- [settling-by-path-discards-unlisted-save](settling-by-path-discards-unlisted-save.md): Settling a conflict discarded a save that had never been shown
- [settling-one-conflict-reads-all](settling-one-conflict-reads-all.md): To settle one conflict read all of them
- [shapefiles-index-brings-cleaned-secret-back](shapefiles-index-brings-cleaned-secret-back.md): A shapefile's index brings a cleaned secret back
- [shapefiles-index-undoes-committed-edit](shapefiles-index-undoes-committed-edit.md): A shapefile's index undoes a committed edit
- [shared-lock-waiters-stall-site](shared-lock-waiters-stall-site.md): A thousand waiters for a shared lock stall every save at the site
- [shared-stall-changes-leader](shared-stall-changes-leader.md): A stall of the storage that all nodes share could change the leader
- [shield-that-is-taken-back-stops-links](shield-that-is-taken-back-stops-links.md): A shield that was taken back kept sites talking for ever
- [shortened-object-makes-node-disown-its-bucket](shortened-object-makes-node-disown-its-bucket.md): An object that was cut short stopped a node from freeing room in its bucket
- [shrinking-save-reads-as-zeros](shrinking-save-reads-as-zeros.md): A read during a shorter save gave zeros
- [shutdown-beside-full-node-drops-open-files](shutdown-beside-full-node-drops-open-files.md): Shutting a site down beside a full node lost the writes to open files
- [shutdown-with-many-handles-drops-last-writes](shutdown-with-many-handles-drops-last-writes.md): Stopping a site node by node loses writes on a node with many open files
- [shutdown-with-slow-mappings-drops-last-writes](shutdown-with-slow-mappings-drops-last-writes.md): Stopping a site node by node lost what was written while mappings were collected
- [simulated-commit-is-taken-back-on-full-primary](simulated-commit-is-taken-back-on-full-primary.md): A file that a move revives is tentative again, if a full primary has dropped its bytes
- [simulated-crossed-moves-leave-copy-in-quarantine](simulated-crossed-moves-leave-copy-in-quarantine.md): Four crossed moves left a conflict copy in the quarantine that the reference did not expect
- [simulated-deleted-file-returns-when-draft-is-sealed](simulated-deleted-file-returns-when-draft-is-sealed.md): In the simulator, a file that was moved and deleted shows again when that draft is sealed
- [simulated-four-takeovers-commit-what-primary-lacks](simulated-four-takeovers-commit-what-primary-lacks.md): After several takeovers, a file stayed committed that the primary lacked
- [simulated-resolve-is-refused-while-copy-is-locked](simulated-resolve-is-refused-while-copy-is-locked.md): In the simulator, `resolve --keep original` is refused while the copy is locked, if another site's change waits for that lock
- [simulated-restored-site-calls-file-committed-early](simulated-restored-site-calls-file-committed-early.md): A site's word that a file was committed outlasted an adoption
- [simulated-restored-site-saves-into-wrong-place](simulated-restored-site-saves-into-wrong-place.md): In the simulator, a restored site with no retention shows a file under another name than the reference
- [simulator-misjudges-rare-histories](simulator-misjudges-rare-histories.md): The simulator's checks object to four histories that seem sound
- [simulator-misjudges-shortened-copy](simulator-misjudges-shortened-copy.md): The simulator reports a lost save when copies with shortened names are deleted
- [site-rebuilt-from-old-seed-plays-primary](site-rebuilt-from-old-seed-plays-primary.md): A site that is rebuilt from its own old seed takes itself for the primary
- [sites-credit-a-copy-differently](sites-credit-a-copy-differently.md): Sites named different authors for one conflict
- [skipped-disk-succeeds-without-the-file](skipped-disk-succeeds-without-the-file.md): Applying a skipped disk succeeds without the file
- [skipped-move-exposes-work](skipped-move-exposes-work.md): A skipped move put private work in a public place
- [skipped-move-still-deletes-its-target](skipped-move-still-deletes-its-target.md): A move that is skipped still deletes the file that it was to replace
- [slow-bucket-passes-for-dead](slow-bucket-passes-for-dead.md): A read never returned from a bucket that took 6 s to answer
- [slow-clock-unprotects-yesterdays-version](slow-clock-unprotects-yesterdays-version.md): A clock that falls back lets yesterday's version give way
- [slow-disks-never-elect](slow-disks-never-elect.md): No leader was elected while syncs took over 2 s
- [slow-disks-never-save](slow-disks-never-save.md): No save returned while syncs took over 2 s
- [slow-editor-brings-back-wrong-side](slow-editor-brings-back-wrong-side.md): A slow editor's save brought back the wrong side of a conflict
- [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md): A slow stale editor left no copy of a version whose bytes were reclaimed during its pause
- [slow-editor-on-full-disk-leaves-no-copy](slow-editor-on-full-disk-leaves-no-copy.md): A slow stale editor left no copy of a version that a nearly full disk gave up during its pause
- [slow-editor-outlasts-the-retention](slow-editor-outlasts-the-retention.md): A slow stale editor left no copy if the fleet forgot during its pause
- [slow-editor-with-unknown-backup-leaves-no-copy](slow-editor-with-unknown-backup-leaves-no-copy.md): A slow stale editor left no copy if Hawser did not know its backup's name for one
- [slow-program-sends-edit-to-backup](slow-program-sends-edit-to-backup.md): Another site's edit followed a drawing to its `.bak`, if the program was slow
- [slow-stale-delete-and-create-leaves-no-copy](slow-stale-delete-and-create-leaves-no-copy.md): A stale editor that is slow between a delete and a create leaves the unseen version only in the history
- [slow-stale-editor-leaves-no-copy](slow-stale-editor-leaves-no-copy.md): A stale editor that is slow between its renames leaves the unseen version only in its backup
- [slow-sweep-refuses-save](slow-sweep-refuses-save.md): A full disk refused a save while room was on its way back
- [slow-transaction-is-refused-on-full-site](slow-transaction-is-refused-on-full-site.md): On a full site, a slow transaction was refused where a quick one was kept
- [small-save-waits-for-version-that-it-replaced](small-save-waits-for-version-that-it-replaced.md): A small save waits until the large version that it replaced has crossed the link
- [smb-big-directory](smb-big-directory.md): A folder of 100,000 files cannot be listed through Samba
- [sound-mount-is-called-unmounted](sound-mount-is-called-unmounted.md): A working mount was called unmounted
- [sparse-file-stops-rescue](sparse-file-stops-rescue.md): A sparse file filled the disk that a rescue wrote to
- [sqlite-commit-takes-sixteen-rounds](sqlite-commit-takes-sixteen-rounds.md): On busy disks a commit of SQLite took over 10 s
- [sqlite-gives-up-on-the-index-too-soon](sqlite-gives-up-on-the-index-too-soon.md): SQLite gave up on a database that another node had open for over ten seconds
- [sqlite-journal-reader-undoes-commits](sqlite-journal-reader-undoes-commits.md): A `SELECT` at another site rolled a committed transaction back
- [sqlite-retries-outlast-their-timeout](sqlite-retries-outlast-their-timeout.md): On a busy machine an SQLite statement with a timeout of 1 s waited for over 10 s
- [sqlite-wal-reader-loses-commits](sqlite-wal-reader-loses-commits.md): A `SELECT` at another site lost half of a database's commits
- [staged-stream-is-called-committed](staged-stream-is-called-committed.md): Status calls a file committed while its stream is being overwritten
- [staged-write-wipes-later-save](staged-write-wipes-later-save.md): A staged write or hole punch wipes another node's later save
- [stale-access-list-lets-user-in](stale-access-list-lets-user-in.md): Another node honoured a withdrawn access list
- [stale-editor-behind-changed-link-leaves-no-copy](stale-editor-behind-changed-link-leaves-no-copy.md): A stale editor left no copy if a symbolic link in its path had changed
- [stale-editor-in-replaced-directory-leaves-no-copy](stale-editor-in-replaced-directory-leaves-no-copy.md): A stale editor left no copy if its file's directory had been replaced
- [stale-editor-missed](stale-editor-missed.md): An editor that only opened the new version overwrote it with no copy
- [stale-editor-mixes-shapefile](stale-editor-mixes-shapefile.md): A stale editor mixes a shapefile
- [stale-editor-moves-unseen-version-away](stale-editor-moves-unseen-version-away.md): A slow stale editor left no copy if it kept its backup in another directory, under the file's own name
- [stale-editor-of-a-directory-leaves-no-copy](stale-editor-of-a-directory-leaves-no-copy.md): A stale editor whose document is a directory left no copy of a part that it had not seen
- [stale-editor-of-large-directory-leaves-no-copy](stale-editor-of-large-directory-leaves-no-copy.md): Replacing a directory leaves copies of only 1,024 unread files
- [stale-editor-replaces-own-sites-side](stale-editor-replaces-own-sites-side.md): A stale editor left no copy of its own site's side of a conflict, if that site had done more work
- [stale-editor-replaces-patched-version](stale-editor-replaces-patched-version.md): A stale editor replaced another site's work, once its own site had saved on top of that
- [stale-editors-next-save-copies-its-backup](stale-editors-next-save-copies-its-backup.md): A stale editor's second save makes a needless copy of its backup
- [stale-listing-makes-node-disown-its-bucket](stale-listing-makes-node-disown-its-bucket.md): A stale listing stopped a node from freeing room in its bucket
- [stale-overwrite-strips-unseen-versions-streams](stale-overwrite-strips-unseen-versions-streams.md): A stale client's overwrite left a copy without streams
- [stale-save-becomes-the-copy](stale-save-becomes-the-copy.md): A stale editor's save becomes the copy, where it should take the name
- [stale-unfinished-rewrite-keeps-name](stale-unfinished-rewrite-keeps-name.md): A stale editor's unfinished rewrite kept the name, and the whole version became the copy
- [stand-in-takes-vacated-name](stand-in-takes-vacated-name.md): Another site's temporary file could take a name between the steps of a save
- [standby-draws-second-copy-after-hub-fails](standby-draws-second-copy-after-hub-fails.md): After a vessel's hub failed, its standby drew a second copy of the backlog
- [stat-counts-as-reading-a-link](stat-counts-as-reading-a-link.md): A `stat` counted as reading a symbolic link
- [status-committed-beside-silent-node](status-committed-beside-silent-node.md): `status` says `committed` of a file that has unsaved writes on a silent node
- [status-committed-for-unsaved-bytes](status-committed-for-unsaved-bytes.md): `status` called unsaved bytes `committed`
- [status-committed-for-unsent-rights](status-committed-for-unsent-rights.md): `status` says `committed` of a file whose new rights have not left the site
- [status-of-incoming-new-file](status-of-incoming-new-file.md): `status` said that an incoming new file did not exist
- [status-page-reads-every-conflict](status-page-reads-every-conflict.md): `.hawser/status.txt` made a report of every conflict
- [status-reads-every-lasting-record](status-reads-every-lasting-record.md): `status` read every lasting record
- [sticky-bit-ignored-across-nodes](sticky-bit-ignored-across-nodes.md): The sticky bit did not protect a file that another node had just made
- [stolen-site-stays-member-behind-its-backlog](stolen-site-stays-member-behind-its-backlog.md): A stolen site stays a member while its backlog arrives
- [stop-calls-half-a-file-finished](stop-calls-half-a-file-finished.md): After a stop, status did not say that a half-written new file was unfinished
- [stop-loses-commits-that-wait-for-room](stop-loses-commits-that-wait-for-room.md): A clean stop lost a database's commits that were waiting for room
- [stopping-before-retiring-loses-history](stopping-before-retiring-loses-history.md): A site that is switched off before it is retired takes its history with it
- [stopping-samba-publishes-half-a-save](stopping-samba-publishes-half-a-save.md): Stopping Samba sends half a save to every site
- [stranger-fills-log](stranger-fills-log.md): A stranger could fill a node's log
- [strayed-copy-takes-over-a-draft](strayed-copy-takes-over-a-draft.md): The copy of a strayed edit made its author the one who had deleted it
- [strayed-edit-loses-its-trail](strayed-edit-loses-its-trail.md): An edit that has followed a script's rename could still be deleted without a copy
- [stream-closed-after-rename-refuses-later-writes](stream-closed-after-rename-refuses-later-writes.md): A stream that is closed after its file was renamed refuses later writes under the old name
- [stream-saved-beside-second-handle-is-lost](stream-saved-beside-second-handle-is-lost.md): A stream's flush and close save nothing while its workstation has a newer handle on it
- [stream-that-was-read-cannot-be-deleted](stream-that-was-read-cannot-be-deleted.md): A stream whose new value had been read survived its delete
- [streams-copy-empties-another-stream](streams-copy-empties-another-stream.md): A stream's conflict copy takes the room that another stream's save needs
- [superseded-backup-brings-deleted-file-back](superseded-backup-brings-deleted-file-back.md): A superseded backup delivered a file that had since been deleted
- [superseded-backup-repeats-its-saves](superseded-backup-repeats-its-saves.md): A superseded backup delivered saves that the fleet had long had
- [superseded-primary-says-committed](superseded-primary-says-committed.md): A superseded primary calls an undelivered save committed
- [superseded-primary-says-delivered-without-the-bytes](superseded-primary-says-delivered-without-the-bytes.md): The primary's old nodes say "delivered" while they alone have a file
- [superseded-site-confirms-saves](superseded-site-confirms-saves.md): A superseded site confirms saves while it is cut off
- [superseded-site-moves-forgotten-file](superseded-site-moves-forgotten-file.md): A superseded disk that moved a forgotten file over another removed both
- [superseded-site-sends-log-without-database](superseded-site-sends-log-without-database.md): A superseded site delivered a database's log, which overwrote the fleet's commits
- [superseded-transfer-blocks-all-incoming](superseded-transfer-blocks-all-incoming.md): Half of a version that nobody wanted kept all incoming files out
- [sweep-destroys-what-is-under-an-unreadable-list](sweep-destroys-what-is-under-an-unreadable-list.md): A sweep deleted the chunks under a list that it could not read
- [synced-commits-stay-home-after-journal-is-turned-off](synced-commits-stay-home-after-journal-is-turned-off.md): Commits stayed at their site once the journal was turned off
- [synced-record-is-taken-back](synced-record-is-taken-back.md): A record that had been synced was only in a copy after an idle writer's node died
- [syncfs-saves-nothing](syncfs-saves-nothing.md): `sync` and `syncfs` succeed, and save nothing
- [tag-brings-deleted-file-back-readable](tag-brings-deleted-file-back-readable.md): A tag brings a deleted file back, readable
- [takeover-drops-commits-within-reach](takeover-drops-commits-within-reach.md): A new primary began to commit before it had adopted a linked site's longer log
- [temporary-files-make-restore-revive-old-deletes](temporary-files-make-restore-revive-old-deletes.md): `restore` of a folder in which temporary files came and went also brings back what was deleted long before
- [third-node-gives-up-its-turn](third-node-gives-up-its-turn.md): A program gave up on a database although the nodes were taking turns
- [three-jobs-overwriting-leave-copies](three-jobs-overwriting-leave-copies.md): Jobs that each overwrite a whole file leave conflict copies
- [tidied-folder-leaves-no-records](tidied-folder-leaves-no-records.md): Tidied folder leaves no records
- [token-just-after-recovery-is-refused](token-just-after-recovery-is-refused.md): A token that is issued just after a recovery is refused
- [torn-journal-block-stops-lone-node](torn-journal-block-stops-lone-node.md): After a power cut a site's only node never starts again
- [touch-joins-anothers-writes](touch-joins-anothers-writes.md): `touch` on a file that another program was writing returned before it was durable
- [tried-backup-takes-live-nodes-locks](tried-backup-takes-live-nodes-locks.md): A copy of a node's disk that is started beside the live site passes for that node, and takes its locks
- [truncation-on-own-node-reads-as-zeros](truncation-on-own-node-reads-as-zeros.md): A read during a truncation on the same node gave zeros
- [twice-renamed-backup-hides-file](twice-renamed-backup-hides-file.md): A file that gets two backup names in turn is missing elsewhere until its bytes arrive
- [twice-renamed-save-leaves-name-missing](twice-renamed-save-leaves-name-missing.md): After `rsync --delay-updates`, other sites had no file until the new bytes came
- [twice-saved-temporary-files-revive-old-deletes](twice-saved-temporary-files-revive-old-deletes.md): If a job keeps saving temporary files twice and removing them, `restore` of their folder also brings back older deletes
- [twin-behind-third-site-leaves-deleted-file](twin-behind-third-site-leaves-deleted-file.md): If two copies of a site run, and reach the primary only through a third, `wait` lets one go that alone has a deleted file
- [two-cuts-leave-leader-without-uplink](two-cuts-leave-leader-without-uplink.md): A leader without an uplink kept the lead while its two neighbours were cut from each other
- [two-joins-at-once-found-two-sites](two-joins-at-once-found-two-sites.md): Two joins at once each founded the site
- [two-makers-of-a-file-leave-a-mixture](two-makers-of-a-file-leave-a-mixture.md): Two nodes that each made a report left a mixture of the two
- [two-nfs-users-commits-finish-nothing](two-nfs-users-commits-finish-nothing.md): Through NFS, a file that two users had both synced stayed at its site
- [two-nodes-write-database-that-became-a-copy](two-nodes-write-database-that-became-a-copy.md): Two nodes lost each other's commits in a database that had become a conflict copy
- [two-old-disks-outvote-a-later-node](two-old-disks-outvote-a-later-node.md): Two old disks outvoted a node that had joined later
- [two-releases-give-a-file-different-modes](two-releases-give-a-file-different-modes.md): Sites of two releases give one file different modes
- [two-sites-set-one-attribute](two-sites-set-one-attribute.md): Two sites set one attribute or stream, and one value was dropped
- [two-users-pushes-break-repository](two-users-pushes-break-repository.md): Two users' pushes at two sites broke a shared git repository
- [unit-behind-large-file-stops-all-saves](unit-behind-large-file-stops-all-saves.md): A unit behind a large file stopped all saves
- [unknown-name-listens-on-all-addresses](unknown-name-listens-on-all-addresses.md): A node whose name is unknown, or means loopback, listens on all addresses
- [unlock-skips-mapped-pages](unlock-skips-mapped-pages.md): Giving up a lock did not save what was stored through a mapping
- [unmounted-node-passes-for-ready](unmounted-node-passes-for-ready.md): A node that has been unmounted lazily passes `/ready`
- [unmounted-volume-gives-up-every-file](unmounted-volume-gives-up-every-file.md): A start without the `content` volume gave up every file
- [unmounting-never-returns](unmounting-never-returns.md): `umount` of a running node's tree never returned
- [unprivileged-node-cuts-appends](unprivileged-node-cuts-appends.md): A node that may not trace its users' programs cut their long appends in two
- [unprivileged-node-misplaces-appends](unprivileged-node-misplaces-appends.md): A node that may not trace its users' programs puts their appends in conflict copies
- [unprivileged-node-publishes-truncation](unprivileged-node-publishes-truncation.md): With `serve --user`, a crash published the file that a shell had emptied
- [unprivileged-node-spoils-appends](unprivileged-node-spoils-appends.md): A node that may not trace its users' programs overwrote their appends
- [unread-delete-puts-copy-back](unread-delete-puts-copy-back.md): A conflict copy that was deleted unread was back at once
- [unread-is-empty-below-unlistable-folder](unread-is-empty-below-unlistable-folder.md): `unread` is empty beneath a folder that cannot be listed
- [unread-work-vanishes-behind-later-files](unread-work-vanishes-behind-later-files.md): Unread work vanishes once a hundred later files have had its name
- [unreadable-journal-sector-stops-lone-node](unreadable-journal-sector-stops-lone-node.md): An unreadable sector in the journal kept a lone node from starting
- [unreadable-log-sector-stops-lone-node](unreadable-log-sector-stops-lone-node.md): Unreadable log sector stops lone node
- [unreadable-sector-stops-backup-restore](unreadable-sector-stops-backup-restore.md): One unreadable sector made a whole backup useless
- [unrelated-loss-repeats-caught-saves](unrelated-loss-repeats-caught-saves.md): The loss of any save makes a restored site repeat all that its backup had caught
- [unsaved-file-takes-young-files-name](unsaved-file-takes-young-files-name.md): On a full disk, a file whose bytes could not be saved took the name of one that had just been made and deleted
- [unseen-copy-takes-another-copys-name](unseen-copy-takes-another-copys-name.md): The copy of an unseen version took the name of another copy
- [unseen-delete-misnames-and-hides-copy](unseen-delete-misnames-and-hides-copy.md): Deleting an unseen save makes a misnamed copy, which its author does not see for a while
- [unseen-version-comes-back-to-its-owner](unseen-version-comes-back-to-its-owner.md): The copy of an unseen version showed its owner bytes that were withheld from him
- [unwinding-work-is-stopped-under-load](unwinding-work-is-stopped-under-load.md): Contained work that was unwinding lost its thread on a loaded machine
- [upgraded-site-writes-copied-log-into-anothers-database](upgraded-site-writes-copied-log-into-anothers-database.md): At level 5, a copied log is written into another site's database
- [verify-hangs-when-bucket-goes-down](verify-hangs-when-bucket-goes-down.md): `verify` hangs if it is the first to meet a bucket's outage
- [verify-into-head-exits-0-on-damage](verify-into-head-exits-0-on-damage.md): `hawser verify | head` exited 0 over damaged files
- [verify-passes-damaged-journal](verify-passes-damaged-journal.md): `verify` passed a damaged journal, and the node never started again
- [verify-passes-damaged-metadata](verify-passes-damaged-metadata.md): `verify` passes damage to the metadata's list of tables
- [verify-passes-deleted-packs](verify-passes-deleted-packs.md): `verify` passes packs that have been deleted under a running node
- [verify-passes-node-that-cannot-start](verify-passes-node-that-cannot-start.md): `verify` passes a damaged `identity`, without which the node cannot start
- [verify-reads-the-cache-not-the-disk](verify-reads-the-cache-not-the-disk.md): `verify` reads what the kernel has cached, and so passes a bad sector
- [vessels-next-save-hides-offices-unit](vessels-next-save-hides-offices-unit.md): A vessel's next save hides an office's work in a unit
- [void-newcomer-takes-the-name](void-newcomer-takes-the-name.md): What a revoked site makes anew can take the name of a file that it has deleted
- [void-save-takes-the-name](void-save-takes-the-name.md): A thief's database took the name of the firm's own
- [wait-after-restore-in-place-returns-early](wait-after-restore-in-place-returns-early.md): After a restore in place, `hawser wait` returns while a committed file has no bytes
- [wait-at-heir-skips-history-behind-paused-link](wait-at-heir-skips-history-behind-paused-link.md): After a handover, `wait` leaves out the history behind a paused link
- [wait-at-heir-skips-history-behind-third-site](wait-at-heir-skips-history-behind-third-site.md): After a handover, `wait` leaves out the history of an old primary behind a third site
- [wait-at-primarys-twin-strands-save](wait-at-primarys-twin-strands-save.md): `hawser wait` at one of two copies of the primary returns while a save is only there
- [wait-ends-before-strayed-edits-copy](wait-ends-before-strayed-edits-copy.md): A wait ends before a strayed edit has its copy, and the checker called that copy stuck
- [wait-for-office-waits-for-absent-vessel](wait-for-office-waits-for-absent-vessel.md): A wait for an office waited for a vessel at sea
- [wait-passes-over-files-under-mount](wait-passes-over-files-under-mount.md): `wait` succeeds while the mount hides saved files
- [wait-passes-over-missing-versions](wait-passes-over-missing-versions.md): `wait` succeeded although a version was missing, and `import` was silent on links and flags
- [wait-passes-over-save-whose-delete-is-held](wait-passes-over-save-whose-delete-is-held.md): `wait` passes over a save whose delete is held
- [wait-passes-over-unreadable-file](wait-passes-over-unreadable-file.md): `wait` succeeds while a file is known to be unreadable
- [wait-requests-stall-node](wait-requests-stall-node.md): One user's `wait` requests stalled a node
- [wait-skips-files-of-retired-site](wait-skips-files-of-retired-site.md): `hawser wait` did not wait for the files of a retired site
- [waiter-sleeps-through-its-turn](waiter-sleeps-through-its-turn.md): A program slept on when its turn at a database's index had come
- [wal-reader-behind-two-turns-waits-a-minute](wal-reader-behind-two-turns-waits-a-minute.md): A reader that began to wait during another program's short turn waited for up to 50 s
- [wal-reader-waits-a-minute](wal-reader-waits-a-minute.md): A reader of a database waited for up to a minute while another node had it open
- [withheld-version-escapes](withheld-version-escapes.md): A withheld version became readable as a backup, or by settling a conflict
- [write-in-place-is-appended](write-in-place-is-appended.md): `RWF_NOAPPEND` appended
- [write-through-link-makes-needless-copy](write-through-link-makes-needless-copy.md): Writing through a symbolic link made a needless copy
- [write-through-own-link-makes-needless-copy](write-through-own-link-makes-needless-copy.md): Writing through a link that the program has made leaves a needless copy
- [write-through-stream-is-lost](write-through-stream-is-lost.md): A write-through to an overwritten stream is only in memory
- [wrong-size-lands-unreadable-version](wrong-size-lands-unreadable-version.md): A site took a version whose size was not that of its bytes
- [xattr-create-succeeds-twice](xattr-create-succeeds-twice.md): `XATTR_CREATE` succeeded on two nodes
- [yielding-threads-stall-node](yielding-threads-stall-node.md): On a busy machine a node did nothing for up to ten seconds
