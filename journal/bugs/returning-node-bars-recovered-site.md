# A node that a recovered site never knew stopped it for good
Status: fixed

**How it showed.** The recovered node marked itself outdated, with its unsent saves shut in.
**Cause.** Any voter that called, and was not known to be removed, was taken for the real site.
**Fix.** A recovery begins a later founding, and nodes of an earlier one that are not members are told that they were removed. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/returning-node-bars-recovered-site.sh`. It showed the defect before, and holds now. In Rust: `members::a_node_that_the_survivor_had_never_heard_of_is_removed_too`.
**Cost.** See [the costs](../foundings.md#what-it-costs).
