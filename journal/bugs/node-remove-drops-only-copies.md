# `hawser node remove` dropped the only copies of a file
Status: fixed

**How it showed.** One node of three had been full. The other two were removed without a word, and a saved file was lost.

**Cause.** A removal checked only that a majority of the rest was up.

**Fix.** It waits until a majority of the rest holds every byte, and shows how far they are. If they cannot, it is refused, and says why for each
node. A node that is down is not waited for. See [newcomer-votes-before-it-has-the-bytes](newcomer-votes-before-it-has-the-bytes.md).

**Test.** `tests/defects/bytes/node-remove-drops-only-copies.sh` failed before, and passes now. Also
`a_removal_waits_until_a_majority_of_the_rest_has_the_bytes`, `a_dead_node_is_removed_once_its_copies_are_made_good`,
`the_last_node_mends_its_unseen_damage_before_the_other_goes`.

**Cost.** As there. The command no longer gives up after a minute.

**Review.** An independent review found that after a recovery, a silent survivor without a vote could be removed although it held the only copy of a file ([since fixed](removing-a-silent-node-drops-only-copy.md)). Replacing a lone node under saves and power cuts lost nothing.
