# Rehearsing an upgrade on a snapshot deleted the live node's files
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** A snapshot of a node of 7106f08 was served with the new release. It became the bucket's owner, and deleted a pack that the live node needed.

**Cause.** A bucket that named no owner went to whoever asked first. A garbled owner counted as none, and a claim that found no room counted as won.

**Fix.** A disk claims only a prefix with no packs, by a conditional put that it reads back. Anywhere else it only reads until `hawser node take-bucket`.
Letting it add packs was the other option, but a trial would then take the live node's next numbers.
Two cases are left, since nothing in the bucket tells the disks apart: an image of a whole machine, and a copy that starts before a node of 7106f08 has moved its first pack.

**Test.** `tests/defects/operator/rehearsed-upgrade-takes-live-nodes-bucket.sh`, and `packs_without_an_owner_are_only_read_until_a_disk_takes_over` and the test after it in `crates/content/tests/store/bucket.rs`.

**Cost.** An upgrade step. Until it is taken, or if the owner's object is lost, new content stays on the node's disk.
