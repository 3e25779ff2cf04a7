# A site that has not heard of a revocation lets the thief's changes in
Status: tried and failed

**How it showed.** A stolen vessel's keys were revoked ashore. The thief changed a drawing and traded with another vessel, which had not heard. When that returned, the office committed the change.
**Cause.** Links and [bundles](revoked-site-signs-entries-in-a-bundle.md) are refused by their certificates. Entries are signed with a log key, which outlives a revocation, and any member may pass them on.
**What was tried.** `admit` in `replica/src/ingest.rs` refused every tentative entry of a site that is revoked or retired. Then the honest vessel's own later save did not reach the office, in the minute that the script waits. It cannot: a site sends its
entries after all that it had seen, they may name the thief's versions, and it cannot take an entry out of its log. So one thief would strand the work of every site that he had reached, which is worse. It was undone.
A log key for each generation would tell the thief from the site's other nodes once those have new keys, but would leave the vessel as stuck.
**What was not tried.** The fleet could commit such entries and give them less effect: each save a conflict copy, and no delete, move or change of rights. That needs the generation in each entry, and a second form of every conflict rule.
It would also do that to the honest work that the site had not yet sent. At a site that has not heard, nothing can tell the thief from the vessel that he stole.
**Test.** `tests/defects/admitted/member-passes-on-revoked-entries.sh`, which is expected to fail. It also fails if the honest save is stranded.
**Cost.** Close every site's port to the stolen node. Look for that site's name in `hawser history`, and restore what the thief has changed. A member that helps on purpose could make the same changes in its own name.
