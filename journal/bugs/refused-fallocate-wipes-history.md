# A refused `fallocate` destroyed all history
Status: fixed

**How it showed.** On a disk that was two thirds empty, a user asked for more than was free. Every old version and deleted file was gone.

**Cause.** Any call that waited for room put the node in the state of a pressed disk.

**Fix.** Only the disk's own free space does that now. For a call that waits on a disk that is not pressed, `make_room` frees what nothing names. It
gives up history only for bytes that have been written, oldest first, as far as it takes, and not at all if the whole history would be too little.

**Test.** `tests/defects/bytes/refused-fallocate-wipes-history.sh` failed before, and passes now.

**Cost.** `fallocate` is refused if it needs more than `df` shows, even where history could have made way.

**Review.** An independent review tried allocations that just fit, `fallocate -n` and `-z`, a truncation to twice the free room and a write far out. The history stayed.
