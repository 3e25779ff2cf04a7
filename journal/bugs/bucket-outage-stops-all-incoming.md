# One edit that needed the bucket stopped all incoming files
Status: fixed

**How it showed.** While the primary's bucket was down, a vessel edited an old file. No file from any site arrived after that.

**Cause.** The one thread that fetches read the earlier version, to ask only for the difference, and waited for the bucket.

**Fix.** That thread's store does not wait, and the changed chunks are asked for whole.

**Test.** `tests/defects/bytes/bucket-outage-stops-all-incoming.sh` failed before, and passes now.

**Cost.** Edits cost the link more during an outage.
**Review.** The other direction was run, and hung: [bucket-outage-stops-all-outgoing](bucket-outage-stops-all-outgoing.md).
