# Installing the release stops backups
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A site runs 0.2.1, and a job makes its backup every night. The administrator installs this release, which restarts nothing. The job runs again.
**Harm.** `hawser backup create` fails with "the running node is of an earlier release", and goes on failing until the node is restarted. So a node that waits for its turn makes no backups, and one cannot be made between installing and restarting, just when it is wanted.
**Cause, by reading.** `create` (hawser/src/backup/mod.rs:164) asks `TakeTurn`, `MountPoints` and `Note`, which 0.2.1 cannot decode, and gives up at the first refusal.
**Test.** `tests/defects/administrator/installing-the-release-stops-backups.sh`, which is expected to fail.
