# `resolve --id` deletes a copy whose directory is no longer at the path that was listed
Status: open

**How it showed.** In the review of [resolve-deletes-copy-that-lost-its-name](resolve-deletes-copy-that-lost-its-name.md). After a conflict had been listed, its directory was moved aside and another took its place.
The files at the listed paths were then others, and the command deleted the copy in the moved directory. It says which path it has kept.
**Cause.** The id covers the last name of the copy's path, and not the directories above it (`id` in `node/src/conflicts.rs`).
**Fix.** None has been tried. The id could cover the whole path.
**Test.** `tests/defects/history/resolve-deletes-copy-in-moved-directory.sh`, which is expected to fail.
**Cost.** None.
