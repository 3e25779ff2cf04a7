# A leader without an uplink kept the lead, though a vessel behind a NAT reached its neighbours
Status: fixed

**How it showed.** No node of the office can dial such a vessel. It got through to the followers, which turned it away.
**Cause.** As in [leader-without-uplink-keeps-lead](leader-without-uplink-keeps-lead.md).
**Fix.** `net/src/link/reach.rs`. A site that a node has turned away for 10 s *hails* it, with its certificate, and that counts as an answered knock. Revoked keys do not count. A site that has a link hails nobody, so a follower cannot show that it reaches that one too. A leader that has lost only some of its sites behind NATs may therefore keep the lead.
**Test.** `tests/defects/nodes/leader-without-uplink-hides-from-nat.sh` failed before, and passes now.
**Cost.** A new greeting between sites. Each hail is a handshake of a few kilobytes, and they thin out to one in ten minutes.
