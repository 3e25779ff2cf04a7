# Over a quota, a rewrite at the same size was refused beside `tail -f`
Status: fixed

**Found by** an independent test of the core.
**How it showed.** `command > file` got `EDQUOT`.
**Cause.** The size that needs no room was the one at the file's first open on that node.
**Fix.** It is the largest at any open.
**Test.** `tests/defects/core/quota-refuses-rewrite-at-same-size.sh`, which failed without the fix.
**Cost.** None known.
