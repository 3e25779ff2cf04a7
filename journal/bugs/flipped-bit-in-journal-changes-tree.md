# One flipped bit in the metadata's journal changed a node's tree in silence
Status: fixed

**How it showed.** The script's node started without a word, and showed an old version. Seed 3 of `fleets::short_seeds_keep_every_promise` also flips a byte
of that journal. In one run the node then executed old entries on newer rows, and panicked. We did not keep that journal; a raised sequence number would do just that.

**Cause.** Fjall's checksum covers a batch's rows but not its sequence number, which decides what write of a row wins.

**Fix.** Before a store is opened, its journals are read through (`lsm/src/journals.rs`). The numbers must rise, and only the last journal may end in the middle
of a batch. Anything else is damage: the metadata is fetched again, and the content index is made again from the packs. Fjall's debug assertions are now off in
test builds, as they are in releases, since one of them is about bytes read from the journal.

**Test.** `tests/defects/nodes/flipped-bit-in-journal-changes-tree.sh` failed before, and passes now. The new
`a_changed_bit_anywhere_in_the_journal_is_reported_or_leaves_a_prefix_of_the_commits` and `only_the_last_journal_may_end_in_the_middle_of_a_batch` pass.

**Cost.** A start reads the journals twice. The check knows fjall 3's layout, and those tests fail if that changes. The very first batch that the journals hold has
nothing before it, so a number that is lowered there is not noticed.
**Review.** An independent review read the change and found no fault. It ran no variants.
