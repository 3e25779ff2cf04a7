# After a pause, a file that was only created has no name until it is saved
Status: fixed

**Found by** a developer, looking for relatives of [a rewrite that had lost its name](rename-after-pause-moves-old-version.md).
**How it shows.** A node is given up before a new file's first save. Once it is back, a rename of that file fails with `ENOENT`, until a sync, the close or 20 s bring it back. Nothing is lost.
**Cause.** The site drops what a dead node had only created, and a node that returns takes up only its rewrites.
**A way to try.** Save such files in `take_up_rewrites` too. They come back under new numbers, and one made with `O_EXCL` counts as a lock.
**Test.** The script of this name.
