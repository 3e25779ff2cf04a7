# A refused save of a mapping made the file unreadable through Samba on other nodes
Status: fixed

**How it showed.** In the audit's seed 806, its first with Samba. One node's disk was full, and a read through another node's share failed with `FILE_LOCK_CONFLICT`.
**Cause.** While a node keeps refused pages, it holds a lock to keep other nodes out. `F_GETLK` reports that like a program's, and Samba asks before each read.
**Fix.** `F_GETLK` reports only locks that programs have asked for, except on an SQLite index, where that answer is what keeps a second node out.
**Test.** `tests/defects/audited/refused-mapping-fails-samba-reader.sh` showed it before, and holds now.
**Cost.** While a node keeps refused writes, `F_GETLK` on another can find a file free that `F_SETLK` is then refused.
**Review.** Run with lockers beside the refused pages: another node was refused its lock, and `F_GETLK` there still reported a program's own.
