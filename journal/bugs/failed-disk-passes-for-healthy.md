# A lone node whose disk has failed passes `/health` and `/ready`
Status: fixed

**Found by** an independent test of the service.
**How it showed.** The file system under a vessel's only node fails, and answers every write with EIO. Every save on the mount now hangs, and the node logs that it cannot write its site log. Yet `hawser status` exits 0 with no alarm, `/ready` and `/health` say "ok", and `hawser_usable` is 1, for as long as it lasts. No monitor learns that nobody aboard can save. At a site of three, the same fault gives 503 and `no-majority`.
**Cause,** by reading. crates/node/src/status.rs takes `fresh()` for "usable". A leader that is alone confirms itself without touching its disk.
**Fix.** While the site log is refused for another reason than room, or once a flush of the packs has failed, the node raises `disk-failed`, is not `usable`, and fails `/ready`.
**Test.** `tests/defects/service/failed-disk-passes-for-healthy.sh`.
**Cost.** One more kind of alarm. Clients are moved off such a node, although it may still read.
