# A second join superseded a site that had not yet had a link
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** A vessel's first node joins from a seed, and is started aboard with no link. People work on it. Ashore its second node is prepared, with the first one's --advertise left in the command. That used to be refused. Now it exits 0 and founds the site anew, with no --rebuild and no warning. At its first link the working node is superseded, and takes no more saves, though the other has never been started. In the control the first node has had a link before.
**Cause.** crates/node/src/admission.rs, `is_join_repeated`, takes "nothing has come from it" for "it has never started", and turns on `rebuild`.
**Fix.** Only a join with a seed asks to found such a site again, and only if nothing answers at the address. If the first node is out of its reach it is still superseded, and delivers its saves.
**Test.** `tests/defects/operator/plain-join-supersedes-working-site.sh`.
**Cost.** A new field in a second application, which an earlier primary refuses.
