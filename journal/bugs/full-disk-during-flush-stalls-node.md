# A node applied nothing after its metadata store had met a full disk in a flush
Status: fixed

**How it showed.** In seed 1800000014 of [the last campaign](../promise-checker.md#the-last-campaign) a node stood still for 18 s, until there was room again. Renames and deletes waited too.

**Cause.** A flush or a compaction that fails stops fjall for good. Recovering opens a copy of the store, which needs twice the size of its journals: more than the reserve.

**Fix.** Until there is that much room, commits gather in memory, where readers see them (`store/src/lib.rs`). The site log is the store's write-ahead log, and
drops no entry meanwhile, so a crash loses none of them.

**Test.** `tests/defects/nodes/full-disk-during-flush-stalls-node.sh` failed before, and passes now. `commits_go_on_while_there_is_no_room_to_recover_from_a_failed_flush` is new.

**Cost.** Each commit copies the rows that wait. Past 8 MB of them, or when the site's members change, the node waits for room as before.
**Review.** An independent review read the change and found no fault. It ran no variants.
