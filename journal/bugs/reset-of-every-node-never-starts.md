# A site whose every node was reset never started
Status: fixed

**How it showed.** The recipe for trees that differ left three nodes waiting for each other, and `recover` found no log.
**Cause.** Nobody founded the site, and the nodes called each other by their old ids.
**Fix.** They find each other by address, and `hawser recover` founds the site again, except at the primary. The recipe says so.
**Test.** `tests/defects/recovery/reset-of-every-node-never-starts.sh`. It showed the defect before, and holds now.
**Cost.** None known.
