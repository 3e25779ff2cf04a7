# A node's backup from before a restore kept its own tree
Status: fixed

**How it showed.** It was listed as a follower, and showed none of the saves made since.
**Cause.** Nothing compared what a node had applied with what the others had.
**Fix.** Nodes compare marks of their histories, and one that a majority contradicts drops its rows and log before it serves. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/backup-from-before-a-restore-splits-site.sh`. It showed the defect at 0e48e28. At 11c8d10 it held once, but only because the node stopped. Now the node serves the site's tree. In Rust: `disks::a_disk_from_an_abandoned_history_gives_way_to_the_majority`.
**Cost.** See [the costs](../foundings.md#what-it-costs).
**Review.** Run with the founding node put back in place of the third. It served the site's tree. The code was not read.
