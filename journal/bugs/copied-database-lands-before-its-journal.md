# A database that is copied in can arrive before its log, and lack commits meanwhile
Status: fixed

**Found by** an independent test of a suspicion.
**How it showed.** An instrument's database is copied into the tree with its write-ahead log, the log first. The small database lands at the vessel long before the large log. A query there succeeds, and lacks confirmed transactions: a state that the office's tree never showed. In the control the vessel waits for both.
**Cause,** by reading. crates/wan/src/fetch/land.rs lands each file when its own bytes are there; nothing ties NAME to an incoming NAME-wal or NAME-journal (guessed).
**Fix.** bf54226d kept new bytes of a database back while a log or journal that the same site had saved was on its way. It was undone, since it did more harm than the bug. It froze the whole file, so an absent vessel's log hid other sites' saves (`absent-vessels-log-hides-offices-database`) and changes of rights (`absent-vessels-log-keeps-database-open`). Any log thawed the database, even a later version's (`database-is-shown-with-its-successors-log`), and `fetch` did not ask for the log (`fetch-of-database-shows-nothing`). It also missed `database-copied-over-another-lands-before-its-log` and `opened-database-lands-without-its-log`. A fix must know which version of a log belongs with which of the database, and keep back only that.
**Ended** by [holding entries](../arrivals.md). A database and its companions are a unit, whose finished drafts are one entry.
**Test.** `tests/defects/suspected/copied-database-lands-before-its-journal.sh`.
