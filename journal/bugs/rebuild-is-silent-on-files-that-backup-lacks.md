# A rebuild said nothing of the files that its backup lacked
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** A nightly backup cannot read a drawing. Later the site is rebuilt from it. `backup rebuild` names nothing and exits 0, and the drawing is not in the tree. `backup list` shows nothing amiss either, though `verify` and `restore` fail. The control leaves out the damage.
**Cause.** crates/backup/src/read.rs, `plant`, walks only the catalogue, and `Command::Rebuild` in crates/hawser/src/backup.rs ignores `Summary::lacking`.
**Fix.** It names each shown file and lost save that the catalogue lacks, and exits with 1. Every description of a backup counts them.
**Test.** `tests/defects/operator/rebuild-is-silent-on-files-that-backup-lacks.sh`.
**Cost.** One more pass over the rows, only for such a backup.
