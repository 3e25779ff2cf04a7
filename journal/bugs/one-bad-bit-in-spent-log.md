# One bad bit in a spent part of the site log cost a lone node all its unsent saves
Status: fixed

**How it showed.** The node refused to start, and the only way on was `hawser reset`.

**Cause.** Any bad frame condemned the whole log, whether or not it was still needed.

**Fix.** A node that has nobody to ask reads on past the damage (`sitelog/src/wal/salvage.rs`). The next entry shows how far the lost ones
can have gone, and so does a mark that is now written at each checkpoint and at a clean stop. If all of those were applied, it syncs its
state, begins a new log after it, and keeps the old files in `log/damaged`. Otherwise it refuses as before, and changes nothing.

**Test.** `tests/defects/nodes/one-bad-bit-in-spent-log.sh` failed before and passes now.
`whatever_byte_is_damaged_the_log_goes_on_exactly_if_all_that_it_lost_was_applied`.
`a_lone_node_refuses_a_damaged_log_and_leaves_it_as_it_is` damaged a spent entry, and now damages one that is needed.

**Cost.** A new record in the site log, and so a new data format. Damage to an entry that a power cut has also taken out of the metadata
still stops the node.

**Review of the tests.** An independent review found the changed test of a lone node's damaged log as strict: damage to a needed entry must still be refused, and the old damage must now lose nothing.
