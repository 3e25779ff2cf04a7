# Bugs

One file for each. `scripts/index-bugs` writes this index. The open ones are also the README's [known issues](../../README.md#known-issues).

## Fixed (43)

- [attributes-wedge-node](attributes-wedge-node.md): Extended attributes spent a full disk's reserve, and the node stopped
- [clock-jump-stops-reclaiming](clock-jump-stops-reclaiming.md): A clock that was briefly ahead stopped the fleet from dropping history
- [conflict-saves-abort-site](conflict-saves-abort-site.md): Three ordinary saves crashed every node of a site, for good
- [console-key-to-local-user](console-key-to-local-user.md): A local user could take the console's key
- [deep-tree-stalls-site](deep-tree-stalls-site.md): One user's deep tree stalled everybody's saves
- [deleting-the-copy-at-two-sites-deletes-the-file](deleting-the-copy-at-two-sites-deletes-the-file.md): Two sites each deleted "the copy", and the file was gone
- [escapes-in-import-report](escapes-in-import-report.md): A file's name could drive the administrator's terminal
- [fork-takes-replacers-owner](fork-takes-replacers-owner.md): A private edit became a conflict copy with another user's owner and mode
- [full-disk-loses-wal-commits](full-disk-loses-wal-commits.md): A reader on a full disk undid a database's commits
- [history-after-replacing](history-after-replacing.md): Whoever could replace a file could read its past
- [import-drops-access-list-of-hard-link](import-drops-access-list-of-hard-link.md): A hard link in a tar stream lost its access list
- [import-follows-swapped-directory](import-follows-swapped-directory.md): An import followed a swapped directory to the fleet's secret
- [import-lets-user-take-over-directory](import-lets-user-take-over-directory.md): A second import handed a directory to whoever had made that name on the old server
- [import-merges-directories-by-case](import-merges-directories-by-case.md): The files of a private `Plans` went into an open `plans`
- [import-opens-directory-it-leaves-out](import-opens-directory-it-leaves-out.md): A directory that an import left out was made 0755 for its files
- [import-opens-hard-linked-file](import-opens-hard-linked-file.md): A hard link in a tar stream got the bytes of somebody else's file
- [import-spills-private-directory](import-spills-private-directory.md): The private top of an import became root's and 0755
- [import-stops-silently-at-zero-block](import-stops-silently-at-zero-block.md): An import ended with success at a block of zeros
- [import-takes-forged-file-for-real](import-takes-forged-file-for-real.md): A crafted attribute in a tar stream put a user's bytes in place of root's script
- [import-takes-path-from-attribute](import-takes-path-from-attribute.md): A crafted attribute in a tar stream gave its maker another user's directory
- [incoming-version-opens-private-bytes](incoming-version-opens-private-bytes.md): A new mode was shown on the old, private bytes
- [known-damage-is-invisible](known-damage-is-invisible.md): Known damage showed in nothing that can be monitored
- [late-chmod-opens-anothers-file](late-chmod-opens-anothers-file.md): A late `chmod` opened the file that another user had put in its place
- [listings-hold-memory](listings-hold-memory.md): Open directories took the node's memory without bound
- [mount-over-data-directory-hangs](mount-over-data-directory-hangs.md): A node that was mounted over its own data hung
- [open-log-lost-on-clean-stop](open-log-lost-on-clean-stop.md): A log that stayed open was lost at a clean stop
- [paused-node-undoes-sqlite-commits](paused-node-undoes-sqlite-commits.md): A paused transaction undid another node's commits
- [redirect-publishes-empty-file](redirect-publishes-empty-file.md): A crash or a backup in the middle of `command > file` published an empty file
- [renumbering-misplaces-edit](renumbering-misplaces-edit.md): Renumbering drawings put another site's edit on the wrong one
- [rescue-exposes-private-files](rescue-exposes-private-files.md): The rescue at a retired site opened private files
- [restored-former-primary-never-rejoins](restored-former-primary-never-rejoins.md): A restored former primary never rejoined
- [retiring-deletes-committed-file](retiring-deletes-committed-file.md): Retiring a site deleted a committed drawing
- [retiring-deletes-renamed-file](retiring-deletes-renamed-file.md): Retiring a site deleted a file that it had edited and renamed over another
- [second-takeover-leaves-two-primaries](second-takeover-leaves-two-primaries.md): A second takeover left two primaries
- [settling-by-hand-loses-both-versions](settling-by-hand-loses-both-versions.md): One site deleted the copy, another the original, and both were gone
- [skipped-move-exposes-work](skipped-move-exposes-work.md): A skipped move put private work in a public place
- [sqlite-journal-reader-undoes-commits](sqlite-journal-reader-undoes-commits.md): A `SELECT` at another site rolled a committed transaction back
- [sqlite-wal-reader-loses-commits](sqlite-wal-reader-loses-commits.md): A `SELECT` at another site lost half of a database's commits
- [stale-editor-missed](stale-editor-missed.md): An editor that only opened the new version overwrote it with no copy
- [status-committed-for-unsaved-bytes](status-committed-for-unsaved-bytes.md): `status` called unsaved bytes `committed`
- [status-of-incoming-new-file](status-of-incoming-new-file.md): `status` said that an incoming new file did not exist
- [stranger-fills-log](stranger-fills-log.md): A stranger could fill a node's log
- [wait-skips-files-of-retired-site](wait-skips-files-of-retired-site.md): `hawser wait` did not wait for the files of a retired site
