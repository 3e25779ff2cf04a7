# A read of a damaged block waited for a new node that had died
Status: fixed

**How it showed.** A second node died while it was copying. A later read of a damaged block never returned.

**Cause.** A read waited for every node that was listed, even one that had never voted.

**Fix.** A read of damaged bytes fails once every voter lacks them and the other nodes are down. Nothing is given up on that word. A read of a file
that is not on the node at all still waits, since after a recovery a node without a vote may have the only copy.

**Test.** `tests/defects/nodes/abandoned-new-node-makes-reads-hang.sh` failed before, and passes now.

**It came back** in three shapes. A file whose last records are lost with the index is missing, not damaged, so its read still waited for ever. So did a save that needed the lost
part. And a newcomer that was silent, and did not refuse connections, cost 5 s for each question, of which one read asks several (10 s in all, and now 1 s). The special case for damage is gone: a program's call now
waits only for voters, and for the survivors of a recovery until they vote again, which the site log records (`SiteLog::is_newcomer`).
`tests/defects/nodes/abandoned-new-node-holds-up-lost-record.sh` tries it.

**Cost.** None known.
**Review.** Run with the new node paused in place of killed. The read returned.
It was reported once more, and not found: with the new node killed, paused or cut off, at two moments, at sites of one node and of three, all 24 reads failed with `EIO` within 5 s.
