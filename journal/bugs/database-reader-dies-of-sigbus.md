# A reader of a database in WAL mode dies of SIGBUS
Status: fixed

**Found by** whole runs of the tests: two of four failed in `databases::readers_at_both_sites_cost_no_commit_and_make_no_copy` or its twin on three nodes.
**How it showed.** `sqlite3` got the signal at the site that only reads, beside another reader, while the other site committed. It is a regression: ffea39cb passes the story.
**Cause.** Under `strace`, the reader had opened one version, and locked it only after the next had taken the name. A `-shm` file counted as an index only while the version under the name was locked, so this reader mapped an ordinary file. The next reader's lock made an empty index of it, beneath the mapping.
**Fix.** The file is also an index to a process whose locked database has lost that name, so the first reader counts among its users.
**Test.** `tests/defects/clients/database-reader-dies-of-sigbus.sh`. Readers in a tight loop on eight databases died 5 times in 1,407 queries before, and never in 5,972 after, on sites of one node and of three.
**Cost.** None.
