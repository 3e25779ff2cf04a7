# A leader whose syncs of file bytes hung kept the lead
Status: fixed

**How it showed.** Its log could still be written, so it seemed fit. No large file came in from another site.
**Cause.** [The measure of fitness](leader-with-hung-disk.md) timed only the site log and the applying of it.
**Fix.** A flush of content counts too, at a third of its time, since it may be of many megabytes (`watch_flushes` in `site/src/duties.rs`).
**Test.** `tests/defects/nodes/leader-with-hung-pack.sh` failed before, and passes now.
**Cost.** A node on which one flush takes over 23 s, while a majority's disks are quick, loses its programs' locks.
