# `restore --since` missed a slow clock's delete that came with a whole state
Status: fixed

**Found by** a reading of the admitted limits (K48).
**How it showed.** A former primary came back by the state of a site whose clock was a day slow. `restore --since` succeeded without a report that had just been deleted there.
**Cause.** Only entries that came by the log had a time of arrival.
**Fix.** A site notes when it adopts a state, and what it held before. A delete beyond that has come since. The other half of K48 stays: a site whose own clock has jumped ahead cannot tell that from time passing while it was off.
**Test.** `tests/defects/admitted/restore-since-misses-delete-in-whole-state.sh`.
**Cost.** One small row for each adopted state, which is never dropped.
