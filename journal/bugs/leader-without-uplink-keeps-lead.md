# A leader that could not reach other sites kept the lead
Status: fixed

**How it showed.** An office's leader loses its way to other sites (a route, a firewall rule, a second network card), and still reaches its neighbours, whose links are sound. It keeps the lead, so nothing leaves or reaches the office, and if that is the primary nothing is committed anywhere. docs/site.md says that three nodes carry on without any one; the brief allows a delay only while the *site* is cut off.
**Cause.** Only the leader opens links, and no other node ever tried whether it could reach another site.
**Fix.** `wan/src/uplink.rs`. When a site has had no link for 8 s, the gateway has its followers knock at it. If one is answered, the gateway tries the same, and hands over only if that follower reaches more sites, the primary counting most. It passes over one that is less fit or short of room, which would hand the lead back. In a trial, neither of two sites of three nodes changed its leader in 45 s cut off, nor in 45 s while the other had no majority.
**Test.** `tests/defects/nodes/leader-without-uplink-keeps-lead.sh` failed before, and passes now. `a_site_that_stays_away_is_knocked_at_ever_more_rarely` passes.
**Cost.** Each follower sends one connection request to each address of an absent site: every 8 s at first, and every 4 minutes in the end (20 s, while the site has no link at all). A new question inside a site.
**Review.** Run: with two of the three uplinks cut, the third node took over, and saves crossed in 18 s. A cut inside the site as well broke it: [two-cuts-leave-leader-without-uplink](two-cuts-leave-leader-without-uplink.md).
