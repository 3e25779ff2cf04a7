# The checker forgot that a disaster had killed the node that it loses
Status: fixed

**How it showed.** Short seed 2 broke `NoRefusal` once: a read failed with `EPERM`, 8 ms after the checker had begun to kill that node's site.

**Cause.** The checker lets a call on a node that is being killed fail in any way. But a disaster's record names only the nodes that come back. That did not matter while such calls all got `ENOTCONN`.
Since [every read passes the gate](paused-node-sends-old-version.md), the kernel denies one whose file it can no longer open for the gate. Hawser cannot choose that error.

**Fix.** The checker accepts `EPERM` on the other nodes of that site too, for as long as the disaster lasts (`may_fail` in `check/src/promises/service.rs`).

**Test.** `service::a_read_is_denied_only_on_a_node_that_a_disaster_kills`.

**Cost.** None.
