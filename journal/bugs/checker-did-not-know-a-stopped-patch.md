# The checker took half a patch, set aside by a clean stop, for a torn file
Status: fixed

**How it showed.** Short seed 2 broke `WholeVersions` once, at 7c21d8c. A node was stopped between two writes of a patch. The document kept its last whole version, and a conflict copy had the first write.
**Cause.** The check was wrong. [The documents](../../docs/semantics.md#files-that-stay-open) demand just that of any rewrite, one that overwrites included. The checker knew it only of those that empty the file or make it anew.
**Fix.** A patch that has lost its mount in a write may leave one copy with its own half, as those may. It may not leave an empty one, nor show under the document's name.
**Test.** `survival::half_of_a_patch_is_only_ever_a_copy_and_never_an_empty_one`, which was written with the fix. The run's record broke the promise before, and keeps it now.
**Cost.** None.
