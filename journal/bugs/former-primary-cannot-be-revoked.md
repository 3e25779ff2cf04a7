# The keys of a site that had held the fleet's authority could not be revoked
Status: fixed

**How it showed.** After a handover, `hawser site revoke` refused the former primary. If one of its nodes was stolen, the only cure was a new fleet.

**Cause.** That site keeps the fleet's secret, from which every site's keys are derived. The fleet's id is the hash of the authority's certificate, and every signature covers it.

**Fix.** `hawser rekey --new-authority` at the primary makes a new secret for certificates and tokens, and every other node gets its keys by a token (`trust/src/credentials.rs`).
The fleet's id, the log keys and the key for commits stay, so no history is signed again and no unsent entry is orphaned. The thief can still sign, but no re-keyed node
takes a link, a call, a token or a bundle from them. That is as much as `site revoke` gives. The new keys cannot go by the log: the thief can open whatever a site can, and sign as the primary.
The log now keeps each secret that a site was sent, and an heir does not accept until it can open one.

**Test.** `tests/defects/admitted/former-primary-cannot-be-revoked.sh` showed it before, and holds now. It used to ask only that `site revoke` succeed, which would have been a false cure and is
still refused. It now follows the recipe, and tries the thief. Also `a_new_authority_keeps_the_fleet_and_shuts_out_all_that_the_old_one_can_make`.

**Cost.** Every node is restarted with a token. Until a site has its keys it is cut off from the others, and open to the thief, whose entries it would pass on later. Older backups of `identity`
cannot take over. The formats were raised.
**Review.** Run: the authority was replaced twice. Then a site that had been revoked was re-keyed, one was rebuilt, one reset and one revoked, a node joined, and a bundle was applied. All worked.
What a thief can do was only read, and nothing was found beyond the cost above.
