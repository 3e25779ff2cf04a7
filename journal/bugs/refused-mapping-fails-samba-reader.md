# A refused save of a mapping makes the file unreadable through Samba on other nodes
Status: open

**How it showed.** In the audit's seed 806, its first with Samba. One node's disk was full, and a read through another node's share failed with `FILE_LOCK_CONFLICT`.
**Cause.** By the story: while a node keeps refused pages, it holds a lock to keep other nodes out. `F_GETLK` reports that like a program's, and Samba asks before each read.
**Fix.** None has been tried.
**Test.** `tests/defects/audited/refused-mapping-fails-samba-reader.sh`, which is expected to fail.
**Cost.** None.
