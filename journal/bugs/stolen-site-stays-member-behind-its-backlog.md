# A stolen site stays a member while its backlog arrives
Status: fixed

**Found by** an independent test of the fleet's commands.

**How it showed.** `site retire --lose-history` waited for a large save on a slow link, and meanwhile the site replaced a file.

**Cause.** It first fetched all that was incoming, with no limit.

**Fix.** With `--lose-history` the fetch ends after 15 s, and history goes first.

**Test.** `tests/defects/members/stolen-site-stays-member-behind-its-backlog.sh`.

**Cost.** With that option, what takes longer stays at the retired site. The command says so.
