# A database that is copied in can arrive before its log, and lack commits meanwhile
Status: open

**Found by** an independent test of a suspicion.
**How it showed.** An instrument's database is copied into the tree with its write-ahead log, the log first. The small database lands at the vessel long before the large log. A query there succeeds, and lacks confirmed transactions: a state that the office's tree never showed. In the control the vessel waits for both.
**Cause,** by reading. crates/wan/src/fetch/land.rs lands each file when its own bytes are there; nothing ties NAME to an incoming NAME-wal or NAME-journal (guessed).
**Fix.** None has been tried.
**Test.** `tests/defects/suspected/copied-database-lands-before-its-journal.sh`, which is expected to fail.
