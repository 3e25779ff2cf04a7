# A node that reached a majority, but not its leader, hung
Status: fixed

**How it showed.** The path between one follower and the leader fails; both still reach the third node. Every call on that follower, reads too, waits for as long as the cut lasts, although it reaches a majority. The third node lists it as a sound `follower`. docs/promises.md, "Reads", says that no call waits for a minority of its site, and counts a call as waiting "if it took 10 s while its node could reach a majority".
**Cause.** Entries and answers come only from the leader, and nothing looked at whether it reached every node.
**Fix.** The leader gives way to a node that is in touch with more members; see [leader-with-hung-disk](leader-with-hung-disk.md). That takes about 6 s. Since then, such nodes also [go through a third](two-cuts-leave-leader-without-uplink.md).
**Test.** `tests/defects/nodes/node-cut-from-leader-alone-hangs.sh` failed before, and passes now. `a_node_that_is_cut_from_the_leader_alone_is_served` and `a_node_that_can_answer_the_leader_but_not_call_it_is_served` pass.
**Cost.** One election for each such cut.
**Review.** Run: the cut was mended and made again at the next leader. Each time, the cut node's save reached another site in 6 s. With an uplink cut too, see [two-cuts-leave-leader-without-uplink](two-cuts-leave-leader-without-uplink.md).
