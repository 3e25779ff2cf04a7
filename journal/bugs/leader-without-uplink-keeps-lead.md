# A leader that could not reach other sites kept the lead
Status: open

**How it showed.** An office's leader loses its way to other sites (a route, a firewall rule, a second network card), and still reaches its neighbours, whose links are sound. It keeps the lead, so nothing leaves or reaches the office, and if that is the primary nothing is committed anywhere. docs/site.md says that three nodes carry on without any one; the brief allows a delay only while the *site* is cut off.
**Cause.** From reading the code at 0e48e28: Only the leader opens links (crates/wan, the gateway), and it hands over only for a full or failing disk (crates/site/src/bytes/room.rs, `hand_over_if_pressed`; crates/sitelog/src/upkeep.rs, `tend`). No follower ever tries whether it could reach another site.
**Fix.** Not reached. The script suggests a remedy.
**Test.** `tests/defects/nodes/leader-without-uplink-keeps-lead.sh`, which is expected to fail.
