# `verify` passes a damaged `identity`, without which the node cannot start
Status: fixed

**Found by** an independent test of the service.
**How it showed.** One bit of the file `identity` goes bad on a vessel's only node. Before sailing, `hawser verify` says "Every file is sound". At sea the crew saves a survey, and the machine is restarted. The node never starts again, so the survey is out of reach. The manual asks for a backup of that file only at the first site, and the error's other advice, `join --rebuild`, gives the survey up. The running node had a good copy in memory.
**Cause,** by reading. crates/site/src/bytes/scrub.rs checks the log, the tables and the blobs, but none of the small files that a start needs (crates/node/src/home.rs).
**Fix.** Each scrub reads `identity` and `format` past the cache, and writes a damaged or missing one again from memory. If it cannot, it reports damaged metadata.
**Test.** `tests/defects/service/verify-passes-node-that-cannot-start.sh`.
**Cost.** None.
