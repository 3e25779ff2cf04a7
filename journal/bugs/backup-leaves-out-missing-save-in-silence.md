# A backup dropped a save that its site had lost, and succeeded
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** A vessel saves a survey at sea, and backs up. A sector of the survey then goes bad, and in port the version is listed as missing. The next backup drops it, although that very place holds its bytes. `create`, `verify` and `restore` all exit 0 without a word, and last year's version comes out under its name. The control leaves out the damage.
**Cause.** crates/backup/src/create/copier.rs, `look_up`, passes over every `Need::Wanted` as still incoming, also a save of this site's own.
**Fix.** A save of the site's own that it lacks, and that the primary never had, counts as lacking. `create`, `restore` and `rebuild` name it. Its bytes stay in the catalogue if an earlier backup has them.
**Test.** `tests/defects/operator/backup-leaves-out-missing-save-in-silence.sh`.
**Cost.** Backups exit with 1 until the file is saved again, or its record resolved.
