# A join from a damaged seed is refused, but leaves a member that has no node
Status: fixed

**Found by** an independent test of the fleet's membership.
**How it showed.** A new site joins from a damaged seed, and is refused. Yet the fleet has admitted it. `hawser wait` at the primary now waits for a site that has no node, and the same join with a sound seed and a new token is refused too, until `--rebuild` is added. In the control the first seed is cut short, which is found before the token is spent.
**Cause,** by reading. From reading the code. `join` (crates/node/src/setup.rs) redeems the token, which logs the admission, before `plant` checks the hashes.
**Fix.** A site from which nothing has ever come, and which is not running, is founded again by a join with a seed at the same address. That also covers a join that was killed or met a full disk. Checking the seed first was rejected: a token would expire, or a vessel sail, while terabytes are read. Until the join is repeated or the site retired, `wait` names the site, as it does any that has joined and not yet started.
**Test.** `tests/defects/members/refused-seed-leaves-a-member-behind.sh`.
**Cost.** None. The second join needs a new token.
