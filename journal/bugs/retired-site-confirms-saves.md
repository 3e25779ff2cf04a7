# A retired site went on confirming saves that reached nobody
Status: fixed

**How it showed.** docs/fleet.md admitted it, and a script showed it at e917f73. The site's status did not say that it had been retired.
**Cause.** Other sites refused its links, and did not say why. It is sent no entry, so it never read that of its retirement.
**Fix.** A site whose links keep closing at once hails the other end, which answers that it is retired (`net/src/link/dial.rs`). Its gateway puts that into the site log, and from then on
every node raises `retired` and refuses changes (`wan/src/gateway.rs`). A retirement can be undone by a takeover or a restore, so the word counts only from a site that knows
as late a primary, lapses with a later one, and is taken back while the primary accepts a link. What the site saves before it reaches anybody still needs a rescue, as any vessel must work alone.
**Test.** `tests/defects/admitted/retired-site-confirms-saves.sh` showed it before, and holds now. `a_retired_site_takes_changes_again_when_the_fleet_has_forgotten_its_retirement` has the way back.
**Cost.** A retired site is read-only. A member that lies can make a site so while that has no link to the primary. A few more handshakes on links that keep closing. The formats were raised.
**Review.** Run on three nodes: an open file and an open database were refused too, as was a save after all nodes had been killed and started while cut off. The rescue had the database's confirmed commits.
