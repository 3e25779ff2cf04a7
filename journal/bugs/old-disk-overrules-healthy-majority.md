# An old disk overruled two healthy nodes
Status: fixed

**How it showed.** It served the old tree as their leader, and their calls hung.
**Cause.** A sole voter with a joining node did not count as having run apart, and any higher term was obeyed.
**Fix.** No entry is taken from a node with another history, and a sole voter that meets voters with another stops. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/old-disk-overrules-healthy-majority.sh`. It showed the defect before, and holds now. In Rust: `disks::a_disk_from_when_a_second_node_was_joining_overrules_nobody`.
**Cost.** See [the costs](../foundings.md#what-it-costs).
**Review.** An independent review ran a variant twice, in which the old disk starts once and confirms a save while apart. It overruled nobody and stopped, but that save is in no tree: [old-disk-apart-confirms-saves-in-vain](old-disk-apart-confirms-saves-in-vain.md). The code was not read.
