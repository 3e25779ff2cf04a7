# A locked conflict copy shared its inode with the version that undid a thief's save
Status: fixed

**How it showed.** Three [new seeds](../new-seeds.md), `ValidTree`.
**Cause.** The version that puts back what is shown keeps its inode number. If the file was then frozen for a lock, the frozen face had that number too. A save or a rename there made two files of them.
**Fix.** Freezing gives such a version another number, and one that comes later takes none from a frozen file (`tree/src/shown/frozen.rs`).
**Test.** The kept histories `a-locked-…-after-a-void-save-is-undone`.

**Once more,** in seed 70369484182691. The entry that put the version back was held, and a save on the old version took the number along meanwhile. A version that is admitted now gets a number of its own if another still has it, or a draft may. The test is `a-file-is-saved-while-its-put-back-version-is-held.ron`.
