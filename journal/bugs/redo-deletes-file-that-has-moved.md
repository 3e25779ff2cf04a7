# `resolve --id --redo` deleted a file that was no longer at the path which had been listed
Status: fixed

**How it showed.** In the review of [resolve-deletes-copy-in-moved-directory](resolve-deletes-copy-in-moved-directory.md). After an undone delete had been listed, the file or its directory was moved, and a scrap came to that path.
The command deleted the moved file, which the user had not looked at.
**Cause.** The id covered only the path of a copy, and such a conflict has none (`id` in `node/src/conflicts.rs`).
**Fix.** It covers the conflict's own path too.
**Test.** `tests/defects/history/redo-deletes-file-that-has-moved.sh` failed before for both moves, and passes.
**Cost.** After any such move, a conflict has to be listed again.
**Review.** Run with two such files that changed places, and two whose directories did: all four old ids were refused. A file that was moved away and back, and one that stayed, were deleted by their old ids.
Two sites listed the same 15 ids. No flaw was found.
