# Restored work is overwritten without record
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** A nightly job at Bergen copies `master.csv` over `tides.csv`. Skarv's crew have corrected that file, so the job leaves a lasting record. Somebody at Bergen sees it, and puts the crew's version back with `hawser resolve --unread --keep copy`. The job runs again. Nothing at Bergen has read the file.
**Harm.** This time there is no copy and no lasting record. Skarv is told nothing, and its save ends with the history, although the only decision that anybody made was to keep it.
**Cause, by reading.** The restored version counts as Bergen's own (crates/tree/src/local/unread.rs:160). What it carries on is Skarv's first version, and a version that has had a record never gets another (unread.rs:105).
**Fix.** The version that a command saves is noted as `adopted`, as another site's is when this one carries it on (`note_saved_by_command`). So a stale editor leaves a copy, and an unread overwrite a record that names this version. Clearing up a database, and a first import, note nothing.
**Test.** `tests/defects/between-sites/restored-work-is-overwritten-without-record.sh`.
**Cost.** One record if a program overwrites a restored, kept or mirrored version unread. As for another site's version, that may also come after somebody has read and edited it.
