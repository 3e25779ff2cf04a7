# A second node founded its site again, and had unsent saves deleted
Status: fixed

**How it showed.** Two machines joined with the README's command. The second ran as a twin, and a save on the first vanished everywhere.
**Cause.** A known node at the same address was taken for a dead predecessor, and nothing told two site logs under one key apart.
**Fix.** Only `--rebuild` founds a site that exists, and not while it answers. A wildcard address is replaced by a real one. The fleet refuses all but a site's latest founding. See [One history for each site](../foundings.md).
**Test.** `tests/defects/recovery/second-node-founds-twin-site-and-deletes-saves.sh`. It showed the defect before, and holds now. In Rust: `founding::a_site_that_was_rebuilt_while_at_sea_keeps_its_unsent_saves_for_a_rescue`.
**Cost.** See [the costs](../foundings.md#what-it-costs).
**Review of the tests.** An independent review read the changes to the checker and to one fleet test. A backup from before a rebuild or recovery used to rejoin by itself, and now needs `hawser recover`: that is a cost in availability. The checker demands the alarm, and judges every save as before.
