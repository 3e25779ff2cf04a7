# A backup left out history that the site had fetched since the last
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** Oslo becomes the primary, and its nightly backup runs. `wait --site bergen` then fetches the old primary's history, as fleet.md says, and oslo is backed up again. That backup adds nothing, nor would any until the tree changes. A site that is rebuilt from it cannot restore a deleted drawing that oslo had. The control leaves out the first backup.
**Cause.** crates/backup/src/source.rs, `Mark::holds`, goes by the tree and the log, and fetching an old version changes neither. `Earlier::whole` takes the last backup over since its `lacking` is 0, which does not count old versions that the site did not have then.
**Fix.** A backup notes whether it lacks any old version, and only one that does not is taken over unread. Backups from before this have no such note, and are taken over until the tree changes.
**Test.** `tests/defects/operator/backup-leaves-out-history-fetched-since.sh`.
**Cost.** An idle site that lacks some history reads all its metadata for each backup. Earlier releases cannot read a manifest with that note.
