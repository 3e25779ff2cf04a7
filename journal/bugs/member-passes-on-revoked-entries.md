# A site that has not heard of a revocation lets the thief's changes in
Status: fixed

**How it showed.** A stolen vessel's keys were revoked ashore. The thief changed a drawing and traded with another vessel, which had not heard. When that returned, the office committed the change.
**Cause.** Links and [bundles](revoked-site-signs-entries-in-a-bundle.md) are refused by their certificates. Entries are signed with a log key, which outlives a revocation, and any member may pass them on.
**What was tried.** `admit` in `replica/src/ingest.rs` refused every tentative entry of a site that is revoked or retired. Then the honest vessel's own later save did not reach the office, in the minute that the script waits. It cannot: a site sends its
entries after all that it had seen, they may name the thief's versions, and it cannot take an entry out of its log. So one thief would strand the work of every site that he had reached, which is worse. It was undone.
A log key for each generation would tell the thief from the site's other nodes once those have new keys, but would leave the vessel as stuck.
**Fix.** The primary commits such entries, and [gives them less effect](../void-entries.md): each save is a conflict copy, and deletes, moves and wider rights are undone (`replica/src/revoked`).
**Test.** `tests/defects/admitted/member-passes-on-revoked-entries.sh` showed it before, and holds unchanged. Also `fleet/stolen-site-destroys-nothing.sh`, and the simulator's `theft.rs`.
**Cost.** Honest work that comes the same way is treated alike. It needs level 3.
