# A transaction that repeats a rolled-back one takes quadratic work
Status: open

**Found by** a tester of 6487c5d3.
**How it showed.** With a write-ahead log, 1,200 rows of 3.6 kB were inserted, rolled back, and inserted again. The second time took 54 s, and under 1 s before 6487c5d3. With 400 rows the node spends about a hundred times the processor time of a like import.
**Cause.** From reading: the second transaction repeats the rolled-back frames byte for byte, so their checksums still hold. At each write `reaches_commit` reads and sums all the frames that follow.
**Fix.** None yet.
**Test.** `tests/defects/offices/repeated-transaction-takes-quadratic-work.sh`.
