# After a handover, `wait` leaves out the history of an old primary behind a third site
Status: fixed

**Found by** an independent test of the primary and the members.

**How it showed.** `wait --site OLD` exited 0 at the heir, the old primary was switched off, and a deleted drawing went with it.

**Cause.** Old versions came only over a direct link, and the wait took any failure to fetch for a lack of room, which it passed over. It also looked only once in a tenure.

**Fix.** Blobs can come as answers to relayed questions. After a failure the wait says why, and goes on. Every such wait looks again.

**Test.** `tests/defects/members/wait-at-heir-skips-history-behind-third-site.sh`.

**Cost.** A wait at the primary that names a former one goes through all metadata, and does not end while there is no room for the history. Through a third site, some 128 KB come in each round trip. Gateways have new questions.
