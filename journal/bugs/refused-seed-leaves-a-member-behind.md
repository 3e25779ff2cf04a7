# A join from a damaged seed is refused, but leaves a member that has no node
Status: open

**Found by** an independent test of the fleet's membership.
**How it showed.** A new site joins from a damaged seed, and is refused. Yet the fleet has admitted it. `hawser wait` at the primary now waits for a site that has no node, and the same join with a sound seed and a new token is refused too, until `--rebuild` is added. In the control the first seed is cut short, which is found before the token is spent.
**Cause,** by reading. From reading the code. `join` (crates/node/src/setup.rs) redeems the token, which logs the admission, before `plant` checks the hashes.
**Fix.** None has been tried.
**Test.** `tests/defects/members/refused-seed-leaves-a-member-behind.sh`, which is expected to fail.
