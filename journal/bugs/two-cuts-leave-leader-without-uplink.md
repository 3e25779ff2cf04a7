# A leader without an uplink kept the lead while its two neighbours were cut from each other
Status: fixed

**How it showed.** In the review of [leader-without-uplink-keeps-lead](leader-without-uplink-keeps-lead.md). Nothing had crossed after 50 s. Nothing was lost, and the saves crossed as soon as the cuts were mended.
**Cause.** Only the leader opens links. The one node that [reached both neighbours](node-cut-from-leader-alone-hangs.md) led, since under another leader every call on one node would have waited.
**Fix.** A node that cannot connect to another of its site goes through a third (`net/src/relay.rs`), with TLS from end to end. All three are then equally fit, and the lead passes to one with an uplink.
A relayed connection is given up as soon as the direct path is back, or the relay has not answered for 5 s.
**Test.** `tests/defects/nodes/two-cuts-leave-leader-without-uplink.sh` and `lead-passes-to-node-with-one-neighbour.sh` showed it before, and hold now.
`a_call_goes_through_a_third_node_where_there_is_no_direct_path` was written with the fix.
**Cost.** While a node is down, each other one asks its neighbours for it once a second, and a call to it can take a second longer to fail. Each relayed connection costs a handshake a second. A new greeting.
**Review.** Read, and run on five nodes, three of them cut from each other and the other two from the vessel: with a relay paused, a relay killed, a cut that came and went five times, and a node with one neighbour.
Saves crossed each time. None of 1,279 reads or mappings on another node missed a save, and the longest wait was 5 s.
