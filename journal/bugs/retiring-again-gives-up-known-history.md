# Retiring a site again after its link broke gives up its history
Status: fixed

**How it showed.** `site retire` refused because the link broke. Run again at once, it retired the site without the deleted drawing that it had been fetching. Found by a tester of the fixes.
**Cause.** Ten seconds without an answer count as the site's being lost, and nothing remembers that it had answered.
**Fix.** The node remembers that it has refused, and goes on refusing until the history has been fetched (`take_history_of` in `node/src/fleet.rs`).
**Test.** `tests/defects/fleet/retiring-again-gives-up-known-history.sh` showed it before, and holds now.
**Cost.** To give that history up, restart the node. Another node of the primary does not know of the refusal.
**Review.** By a tester, of the fix as it then was: The refusal holds only at the node that gave it: a rerun at another node of the office gives the history up (retiring-at-another-node-gives-up-history).
