# A paused node stayed behind on a busy site
Status: fixed

**How it showed.** After a pause of 15 s, a node kept its calls waiting for 27 to 67 s more, while its neighbours served.
**Cause.** It executed its backlog on one thread, hardly faster than the others added to it.
**Fix.** The others slow down until it has caught up. See [a node that is behind](../rounds.md#a-node-that-is-behind).
**Test.** `tests/defects/load/paused-node-stays-behind-on-busy-site.sh`.
