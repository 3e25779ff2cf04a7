# A site that is switched off before it is retired takes its history with it
Status: fixed

**How it showed.** Found by reading, while [retiring a running site](handover-then-retiring-loses-history.md) was being fixed.
**Cause.** Only `site retire` fetches a site's old versions and deleted files. It must also work for a site that is lost, so it goes on if there is no answer, and says so.
**Fix.** `hawser wait --site` at the primary fetches them from a former primary. Otherwise `site retire` refuses to lose them, unless it is given `--lose-history`. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/fleet/stopping-before-retiring-loses-history.sh`, and `stopping-without-a-wait-loses-history.sh` for the refusal.
