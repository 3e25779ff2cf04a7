# Where case is ignored, another user's spelling changes what `getcwd` says, and git then sees no changes
Status: fixed

**Found by** an independent test of real programs.
**How it showed.** Kari stood in `Hull/`, and a colleague listed `hull/`. Her `getcwd` then said `hull`, and git saw no changes there.
**Cause.** Linux keeps one name for a directory, and moves that entry to whichever name a lookup finds it under.
**Fix.** Another spelling no longer gets the directory's own id (`crates/fs/src/fuse/detours.rs`). A call that follows links is shown a link to the true name, and any other an alias.
Only the source of a `rename`, and a process that is hidden, get the directory itself. The node then looks the true name up again.

| Option | Why not alone |
|---|---|
| Look the true name up afterwards | `getcwd` asks nobody, and is wrong meanwhile |
| An alias for all calls | The kernel keeps a directory's `flock` and its watches by inode, so they would miss the other spelling |
| A link for all calls | `lstat`, `rmdir` and `rename` would meet the link |

**Test.** `tests/defects/programs/other-spelling-changes-working-directory.sh`, and `other-spelling-is-the-same-directory.sh` for other calls, locks and watches.
**Cost.** Three more requests for each directory in a path that is spelt otherwise.
