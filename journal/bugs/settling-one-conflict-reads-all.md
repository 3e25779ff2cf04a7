# To settle one conflict read all of them
Status: fixed

**Found by** a tester of large returns.

**How it showed.** One `resolve` took 1.5 s among 30,000 conflicts, and 6.6 s among 100,000.

**Cause.** It searched the tree twice, and worked out every conflict's id.

**Fix.** It asks the kept list, by path or by id. Afterwards only that conflict's page is read again. See [the design](../kept-reports.md).

**Test.** `settling_one_conflict_of_thousands_reads_few_rows_again`. `tools/bench/stalls/settling-one-conflict-reads-all.sh` is the story at full size.

**Cost.** The list takes memory.
