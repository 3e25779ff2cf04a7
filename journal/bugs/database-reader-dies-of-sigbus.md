# A reader of a database in WAL mode once died of SIGBUS
Status: open

**Found by** a whole run of the tests.
**How it showed.** In one of three whole runs, `sqlite3` got the signal at the site that only reads, beside another reader, while the other site committed. The nodes logged nothing.
**Cause.** Not traced. Probably its mapping of the `-shm` file lost its pages. It may be a regression, from 767a67ac, 99341ee4 or 85252baa.
**Fix.** None has been tried.
**Test.** `databases::readers_at_both_sites_cost_no_commit_and_make_no_copy`, which is expected to pass. Nothing shows it at will.
**Cost.** None yet.
