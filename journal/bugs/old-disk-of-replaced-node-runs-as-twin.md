# An old disk of a replaced node ran as a twin
Status: fixed

**How it showed.** It served alone beside its running neighbours, and had their unsent save deleted.
**Cause.** The others called its successor's id, so it heard nobody, and other sites took it for the office.
**Fix.** A node asks whoever calls at its address, and learns that it was removed. Other sites refuse a disk from before its site had a second node. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/old-disk-of-replaced-node-runs-as-twin.sh`. It showed the defect before, and holds now. In Rust: `founding::a_disk_from_when_its_site_had_one_node_is_refused_and_once_reset_joins_the_others`.
**Cost.** See [the costs](../foundings.md#what-it-costs).

**Review.** An independent review replaced a lone server twice, and started the second from a backup. It ran as a twin, and a confirmed save was
deleted: only a site's first time alone counted as an earlier life. That is `second-lone-disk-runs-as-twin`. These held: a rebuild while the old node
was at sea, with its return, an open handle, the rescue and `recover`; and two survivors that each ran `recover` alone.
