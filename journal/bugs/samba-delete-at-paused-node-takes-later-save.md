# Samba delete at paused node takes later save
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** Ola deletes a drawing that Kari's viewer has open, so the delete waits for her close. Their node is paused, and both fail over to the next one. The drawing is there. Kari saves a new one over it, and closes it. The first node wakes, and its Samba closes the files of the clients that have gone. Her save must stay, or have been refused.
**Harm.** A drawing that was saved and closed after a fail-over is deleted, with no copy and no record.
**Cause, by reading.** When the site has given a node up, `lose_sambas_writers` (crates/fs/src/locks/claims.rs:157) counts as lost only the claims that write. One that only deletes, as that of `claim_pending_delete` (crates/fs/src/samba/opens.rs:111), no longer keeps others out, and still has its way. The save was in place, so the file is the one that was meant.
**Test.** `tests/defects/workstations/samba-delete-at-paused-node-takes-later-save.sh`, which is expected to fail.
