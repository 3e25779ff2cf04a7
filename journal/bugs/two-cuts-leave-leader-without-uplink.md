# A leader without an uplink keeps the lead while its two neighbours are cut from each other
Status: open

**How it showed.** In the review of [leader-without-uplink-keeps-lead](leader-without-uplink-keeps-lead.md). Nothing had crossed after 50 s. Nothing was lost, and the saves crossed as soon as the cuts were mended.
**Cause.** Only the leader opens links. The one node that [reaches both neighbours](node-cut-from-leader-alone-hangs.md) leads, and passes over those that are less fit.
**Fix.** None has been tried. With another leader, every call on one node would wait. To serve both, a follower would have to relay, or to open the links.
**Test.** `tests/defects/nodes/two-cuts-leave-leader-without-uplink.sh`, which is expected to fail. Its control cuts only the uplink.
**Cost.** None.
