# A leader whose disk hung kept the lead
Status: open

**How it showed.** The disk of an office's leader hangs: writes neither fail nor return. The node stays `leader`, and `hawser node list` shows nothing wrong. Its neighbours go on saving, but nothing leaves or reaches the office for as long as the disk hangs, and if the office is the primary nothing is committed anywhere. docs/site.md says that three nodes carry on without any one, and that one which "cannot write its disk" is `catching-up`.
**Cause.** From reading the code at 0e48e28: crates/sitelog/src/wal/writer.rs, `run`, sets `stalled` only when a write returns an error, and upkeep.rs, `tend`, hands over only for that. Heartbeats need no disk, so nobody campaigns. The leader applies nothing more, and it alone talks to other sites.
**Fix.** Not reached. The script suggests a remedy.
**Test.** `tests/defects/nodes/leader-with-hung-disk.sh`, which is expected to fail.
