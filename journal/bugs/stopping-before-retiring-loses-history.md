# A site that is switched off before it is retired takes its history with it
Status: fixed

**How it showed.** Found by reading, while [retiring a running site](handover-then-retiring-loses-history.md) was being fixed.
**Cause.** Only `site retire` fetches a site's old versions and deleted files. It must also work for a site that is lost, so it goes on if there is no answer, and says so.
**Not tried.** `hawser wait --site` at the primary could fetch them. Every such wait would then read through the tree, and bring superseded versions over the vessels' links.
**Fix.** `site retire` refuses whenever it cannot fetch the history, unless it is given `--lose-history`. The script starts the site again when it is refused. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/fleet/stopping-before-retiring-loses-history.sh`.
