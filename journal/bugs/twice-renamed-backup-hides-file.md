# A file that gets two backup names in turn is missing elsewhere until its bytes arrive
Status: fixed

**Found by** a new test of the history of renamed files. It is older than [that work](../whole-renames.md).
**How it showed.** A vessel saves `hull`, renames it to `hull.old`, and later to `hull.bak`. With the log and without the bytes, the office shows nothing. That breaks P10.
**Cause.** By reading. Each rename is a delete and a new file, and a deleted version stands in only for the file that its own entry made.
**Fix.** [Held entries](../arrivals.md). The first rename waits for its backup, and so for the entry that deletes that.
**Test.** `tests/defects/simulated/twice-renamed-backup-hides-file.sh`.
