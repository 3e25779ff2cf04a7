# While the primary is away, a capped office may not ask for the save of a vessel that has a budget
Status: open

**Found by** an independent test of the core.
**How it showed.** The vessel has a budget of 20 GB, of which next to nothing is used. Oslo has a cap of 19 Mbit/s, and no link to the vessel, as most offices have none in a fleet with hubs. While the primary is away, the vessel's save reaches Molde at once. Oslo, which is connected to Molde, never asks for it.
**Cause,** by reading. is_in_vain in crates/wan/src/fetch/puller/terms.rs. Any rule at all at either end (a cap, --first, even --unmetered) makes a link "dear", and any budget at the author, spent or not, makes the search "in vain" until the primary has the bytes.
**Fix.** None has been tried.
**Test.** `tests/defects/core/budget-keeps-save-from-capped-office.sh`, which is expected to fail.
