# A token that is issued just after a recovery is refused
Status: fixed

**Found by** repeating a story: 5 runs of 20.
**How it showed.** `recover`, `invite` and `join` in quick succession ended with "the inviting site has restarted since it issued the token". Once `invite` advised another recovery.
**Cause.** A token is tied to the site's last cold start. A recovery's is recorded only with the first change after it, and `recover` returned before that, and before its list of nodes was up to date.
**Fix.** `recover` makes an empty change, waits up to 10 s for it, and refreshes the list.
**Test.** `tests/defects/record/new-disk-in-site-of-two-never-catches-up.sh`.
