# A mirror deletes from a hidden folder of a cleared one
Status: open

**Found by** a tester, who read the fix to [mirror-keeps-stale-branch-in-moved-repository](mirror-keeps-stale-branch-in-moved-repository.md). That fix brought it in.
**How it showed.** A folder was moved in Hawser, and all its files were deleted at the source with `find -type f -delete`. A pass deleted some files in its hidden folders.
**Cause.** `remove` (`import/src/mirror/removal.rs`) lets a delete follow beneath a hidden folder that is not cleared. `clearing.rs` never calls one cleared that has only hidden folders,
and counts a folder that was always empty as one that is in use.
**Test.** `tests/defects/mended/mirror-deletes-from-hidden-folder-of-cleared-one.sh`.
