# The keys of a site that has held the fleet's authority cannot be revoked
Status: open

**How it showed.** After a handover, `hawser site revoke` refuses the former primary. If one of its nodes is stolen, the only cure is a new
fleet.

**Cause.** That site keeps the fleet's secret, from which every site's keys are derived. The fleet's id is the hash of the authority's
certificate, and every signature covers it.

**Fix.** None was tried. Revoking the site's own keys would be a false cure, since the thief can derive the new ones. A new authority needs
new keys at every site, vessels at sea included, and a rule for commits signed with the old one.

**Test.** `tests/defects/admitted/former-primary-cannot-be-revoked.sh` shows it, and is expected to fail.

**Cost.** None.
