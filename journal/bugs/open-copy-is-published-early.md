# What a program has written to a conflict copy can reach other sites while it is still open
Status: open

**How it showed.** Seed 3300004148 of the simulator (`NoHalfWritten`), one of 6,000 new ones. It fails at db4aeda too.
**Cause.** Not traced. The history has renames of both sites over one name, and three open files at one of them.
**Fix.** None has been tried.
**Test.** `tests/defects/simulated/open-copy-is-published-early.sh`, which is expected to fail.
**Cost.** None.
