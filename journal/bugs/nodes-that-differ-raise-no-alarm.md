# Nodes of one site could show different trees in silence
Status: fixed

**How it showed.** It was left by the work on [foundings](../foundings.md): nodes compared which entries they had applied, and not what came of them. No way to such a split is known.
**Cause.** Only sites compared digests, and only through their leaders.
**Fix.** Each node keeps the tree's digest at its last 128 commits, and fetches its neighbours' once a second (`site/src/digests.rs`). Only the same position of the same era is compared.
Five differences in a row raise `nodes-differ`. Nothing is changed by itself.
**Test.** `a_node_that_shows_another_tree_is_named_by_the_others_until_it_is_refilled` plants a difference. The checker counts this alarm as false wherever it appears.
**Cost.** A few kilobytes a second between each two nodes, and one more row read for each commit. A new service, so the wire version was raised.
