# `wait` passes over a save whose delete is held
Status: fixed

**Found by** a tester.
**How it showed.** `wait --site bergen` succeeded at a vessel that lacked two of Bergen's saves. A third site had deleted them for bytes that were at sea.
**Cause.** Wants, and with them `wait`, went by the log, in which the files were deleted.
**Fix.** `wait` also awaits what is alive behind held entries, here and at the primary, and the gateway fetches it. See [the decision](../versions-stay-alive.md).
**Test.** `tests/defects/between-sites/wait-passes-over-save-whose-delete-is-held.sh`, and the simulator's `absence` tests.
**Cost.** Some old versions cross.
