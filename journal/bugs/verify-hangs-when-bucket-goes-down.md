# `verify` hangs if it is the first to meet a bucket's outage
Status: fixed

**Found by** an independent test of the service.
**How it showed.** The bucket goes down while the node is idle, and the nightly `hawser verify` is the first to need it. The node raises `bucket-down`, but the command neither fails nor returns. In the control a read meets the outage first, and `verify` then fails at once.
**Cause,** by reading. crates/site/src/bytes/scrub.rs looks at the bucket's state only between steps. A step's reads wait for the bucket without limit, and STEP_DEADLINE covers only other nodes' steps.
**Fix.** A step of `verify` fails once the bucket is known to be down. The scrub in the background still waits.
**Test.** `tests/defects/service/verify-hangs-when-bucket-goes-down.sh`.
**Cost.** The abandoned read keeps its threads until the bucket answers.
