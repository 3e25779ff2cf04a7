# An extended attribute that was removed from a merged file comes back
Status: open

**How it showed.** In the review of [merging-drops-attributes](merging-drops-attributes.md). A merged directory did not do it.
**Cause.** By reading: before any change to a merged file, each member is given the attributes of all (`slots_of` in `tree/src/local/edit.rs`). That is logged as setting them, and so undoes a concurrent removal.
**Fix.** None has been tried. Only a save needs to copy them, since the others leave every member in place.
**Test.** `tests/defects/saves/merged-file-regains-removed-attribute.sh`, which is expected to fail.
**Cost.** None.
