# The node with the only sound copy of a file can be removed
Status: fixed

Found by an independent test of a site's nodes. The other copy was known to be damaged, and `hawser node remove` did not ask for `--lose-files`.

**Cause.** The check counted a copy damaged or not. It also came only before the others copied, which is when unseen damage is met.

**Fix.** `only_copies_on` replaces the two checks for files and history. It asks for sound copies, and runs again after the copying. It runs for a node that is up too, since another may have been unable to reach it.

**Tests.** `site/node-remove-drops-only-sound-copy`, and `a_dead_node_stays_if_the_other_copy_turns_out_to_be_damaged`.

**Cost.** One more message between nodes. Removing a running node walks the tree once more.
