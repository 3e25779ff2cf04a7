# Retiring a site again after its link broke gives up its history
Status: open

**How it showed.** `site retire` refused because the link broke. Run again at once, it retired the site without the deleted drawing that it had been fetching. Found by a tester of the fixes.
**Cause.** Ten seconds without an answer count as the site's being lost, and nothing remembers that it had answered.
**Not tried.** The primary could record that, and refuse until an administrator gives the history up in so many words. Only the command's hint has been corrected.
**Test.** `tests/defects/fleet/retiring-again-gives-up-known-history.sh` is expected to fail.
