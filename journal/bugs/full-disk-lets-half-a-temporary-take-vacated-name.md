# On a full disk, `mv --backup` gave half a file the name
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** A script builds the next version of a report: one command writes its header to report.new, and the rest is appended. With that still open, the disk fills, and the script runs `mv --backup report.new report`. The `mv` succeeds, and the header alone is the report's next version. Before 116cc000 the `mv` failed with ENOSPC. In the control there is room.
**Cause.** crates/fs/src/names/staged.rs, `is_rotation`, takes any file that lacks only appends for a log, unless the very process that made it renames it. In a script that is `mv`, which never is its maker.
**Fix.** The exception for rotated logs is undone.
**Test.** `tests/defects/clients/full-disk-lets-half-a-temporary-take-vacated-name.sh`.
**Cost.** [Rotating an open log on a full disk](full-disk-refuses-a-logs-rotation.md) fails again.
