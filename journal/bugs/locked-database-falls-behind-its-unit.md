# A marked folder's later changes show ahead of a database that is locked
Status: fixed

**Found by** a tester of [held entries](../arrivals.md).
**Cause.** A lock freezes a file after its entry has been admitted, so the entries that follow in its unit do not wait.
**Fix.** In a git directory or a marked folder, an entry that a lock would freeze is held instead, and watches that lock (`tree/src/shown/held/locks.rs`).
To hold only the entries that follow would not do: they may be admitted in the same command, and the first may change other files too.
**Cost.** A database that stays open in WAL mode holds up its whole folder once another site changes it. The site acknowledges no entry that it holds, so reclaiming waits too.
The simulator takes the site's word for which entry waits for a lock, and checks that the lock exists, that it is on a name which a held entry changes, and that all else follows from it.
**Test.** `tests/defects/arrivals/locked-database-falls-behind-its-unit.sh`, and `what_follows_a_change_to_a_locked_file_waits_with_it_but_only_in_its_unit`.
