# A file that was saved under the name of a conflict copy which had just been renamed took the original's name
Status: fixed

**How it showed.** In the review of [resolve-deletes-copy-that-lost-its-name](resolve-deletes-copy-that-lost-its-name.md). A copy was renamed to `aside`, and a new file was at once saved under the name that it had had.
That file then had the original's name, and the original was a conflict copy. No bytes were lost. So it went for any editor that saves a copy by deleting it, or by renaming it to a backup.
**Cause.** The two steps are one save, so the new file is the next version of the copy, and a copy itself. But the handle of a new file always counted as opened by the real name,
and a save through such a handle takes that name back if the file is a copy. The same went for a temporary file that was still open when it was renamed over a copy.
**Fix.** A file that is a copy when it is created counts as opened by its conflict name (`Way::to_new` in `fs/src/handles.rs`). Nor does one take a name back that has become a copy
by being renamed over one, on any node (`has_replaced_copy` in `fs/src/file.rs`).
**Test.** `saved-copy-takes-originals-name.sh` and `saved-copy-takes-originals-name-by-other-ways.sh` in `tests/defects/saves` failed before, the second in all its five ways, and pass.
**Cost.** None known.
**Review.** Run on sites of three nodes and one: a copy saved by `sed -i`, by `install`, in place, three times with a backup, after a delete on another node, and by an open temporary file that another node renamed
or that was synced later. Each stayed under the copy's name. Two ways of saving the original kept its name. No flaw was found. No node was failed.
**Review.** Run in 11 ways on a site of two nodes, among them `sed -i`, repeated saves, and an open file that is renamed or exchanged over the copy, also from the other node. The original always kept its name.
