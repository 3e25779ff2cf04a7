# A second seeded join superseded a site that had not yet had a link
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** A vessel's first node joins from a seed, and people work on it with no link. Ashore its second node is prepared with the same command, --seed and --advertise included. That founds the site anew, and the working node is superseded. In the control the first node has had a link before.
**Cause.** crates/node/src/setup.rs sets `may_repeat` for any seeded join whose address does not answer, as that of a vessel at sea does not.
**Fix.** The join must also run on the machine that has the advertised address.
**Test.** `tests/defects/operator/seeded-join-supersedes-working-site.sh`.
**Cost.** Behind NAT, repeating a join needs `--rebuild`.
