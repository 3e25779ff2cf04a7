# `resolve --id` deleted a copy whose directory was no longer at the path that was listed
Status: fixed

**How it showed.** In the review of [resolve-deletes-copy-that-lost-its-name](resolve-deletes-copy-that-lost-its-name.md). After a conflict had been listed, its directory was moved aside and another took its place.
The files at the listed paths were then others, and the command deleted the copy in the moved directory. It says which path it has kept.
**Cause.** The id covered the last name of the copy's path, and not the directories above it (`id` in `node/src/conflicts.rs`).
**Fix.** It covers the whole path of the copy.
**Test.** `tests/defects/history/resolve-deletes-copy-in-moved-directory.sh` failed before, and passes now.
**Cost.** After a directory above a copy has been moved, the conflict has to be listed again.
**Review.** Run with a conflict that has no copy, whose id covered no path at all: [redo-deletes-file-that-has-moved](redo-deletes-file-that-has-moved.md). For copies, reading `id` found no way left to change what is at either path and keep the id.
**Review.** Run with two directories that each had a conflict two levels down, and that another site swapped. Both ids were refused, for `--keep original` and `--keep copy`, and all four files stayed.
