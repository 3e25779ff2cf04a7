# An old disk of a replaced node ran as a twin
Status: fixed

**How it showed.** It served alone beside its running neighbours, and had their unsent save deleted.
**Cause.** The others called its successor's id, so it heard nobody, and other sites took it for the office.
**Fix.** A node asks whoever calls at its address, and learns that it was removed. Other sites refuse a disk from before its site had a second node. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/old-disk-of-replaced-node-runs-as-twin.sh`. It showed the defect before, and holds now. In Rust: `founding::a_disk_from_when_its_site_had_one_node_is_refused_and_once_reset_joins_the_others`.
**Cost.** See [the costs](../foundings.md#what-it-costs).
