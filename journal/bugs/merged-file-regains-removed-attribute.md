# An extended attribute that was removed from a merged file came back
Status: fixed

**How it showed.** In the review of [merging-drops-attributes](merging-drops-attributes.md). A merged directory did not do it.
**Cause.** Before any change to a merged file, each member was given the attributes of all (`slots_of` in `tree/src/local/edit.rs`), since a change can reorder the members
and the first one's value was shown. That was logged as setting them, and so undid a concurrent removal.
**Fix.** Each member keeps its own, and gets only what a call has changed, also in a save (`put`). Of two values under one name the greater is shown, so the order no longer matters (`merge_xattrs`).
**Test.** `merged-file-regains-removed-attribute.sh` and `merged-file-regains-removed-attribute-by-other-ways.sh` in `tests/defects/saves` failed before, the second for a touch, a rename, an append and a replacement, and pass.
**Cost.** Where two sites gave one attribute different values, the one that shows is no longer the first to arrive. A save that leaves out members, of more than four merged forks, still sets their attributes on the rest.
**Review.** Run with a concurrent `chmod`, `chown`, overwrite, truncation, move to another directory, save with a backup, and a common attribute set to the greater value and to a lesser. Nothing came back on the file,
and what nobody had removed stayed. The backup kept the removed ones. Merged directories and a merged file kept theirs when respelt in a fleet that ignores case. Both sites agreed. No flaw was found.
