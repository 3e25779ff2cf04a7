# Repeating a refused retirement at another node gives the site's history up
Status: fixed

**How it showed.** Found by a tester of the fixes. It is what the fix of [retiring-again-gives-up-known-history](retiring-again-gives-up-known-history.md) has left.
**Cause.** The refusal is remembered in one node's memory.
**Not tried.** It could be kept in the site's rows.
**Fix.** `site retire` remembers nothing. It refuses whenever it cannot fetch the history, unless it is given `--lose-history`. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/fleet/retiring-at-another-node-gives-up-history.sh`.
**Cost.** None.
