# A clean stop lost a database's commits that were waiting for room
Status: fixed

**How it showed.** With `synchronous=off` and the other nodes' disks full, a row that had been committed was gone after SIGTERM.
**Cause.** The last save before a stop could use no more of the disks than any other.
**Fix.** If it is refused, it is made again with half of what is left of each disk, and the ballast that the site log can spare (`Purpose::Last`).
**Test.** `tests/defects/locks/stop-loses-commits-that-wait-for-room.sh`, which failed before and passes now.
**Cost.** The reserve is that much smaller until there is room again. It is a few megabytes on the smallest disk, and writes that do not fit even there are still lost and logged, as are those of a node that crashes. They include no commit that SQLite had synced.
