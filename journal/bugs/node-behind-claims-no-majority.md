# A node that was behind claimed to have no majority
Status: fixed

**How it showed.** After a pause of 20 s on a busy site, `status` advised starting nodes that were running.
**Cause.** Every report that timed out raised `no-majority`.
**Fix.** The node compares its progress with the others', and raises `behind`. See [Reports say what they do not know](../answers-about-state.md).
**Test.** `tests/defects/load/node-behind-claims-no-majority.sh`, which was written to show it at 7106f08.
