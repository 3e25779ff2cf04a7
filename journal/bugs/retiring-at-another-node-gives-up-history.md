# Repeating a refused retirement at another node gives the site's history up
Status: open

**How it showed.** Found by a tester of the fixes. It is what the fix of [retiring-again-gives-up-known-history](retiring-again-gives-up-known-history.md) has left.
**Cause.** The refusal is remembered in one node's memory.
**Fix.** None was tried. It could be kept in the site's rows.
**Test.** `tests/defects/fleet/retiring-at-another-node-gives-up-history.sh`, which is expected to fail.
**Cost.** None.
