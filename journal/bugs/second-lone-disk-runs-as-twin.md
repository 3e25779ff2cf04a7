# A disk from a site's second time with one node ran as a twin
Status: fixed

**How it showed.** An independent review replaced a lone server twice, and started a disk from in between. It had the site's unsent save deleted.
**Cause.** A founding only said *whether* its site had ever had a second node.
**Fix.** It counts every step from one voter to more. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/second-lone-disk-runs-as-twin.sh`. It showed the defect before, and holds now. In Rust: `members::each_step_from_one_voter_to_two_begins_a_later_founding`.
**Cost.** A backup of a lone node from before it was replaced needs `hawser recover`. The data format and the wire version were raised.

**Review.** An independent review played it again with a recovery in place of the first removal, and with a reset of the old disk before its start.
Both held.
