# A stale editor that renamed a file away and back replaced another site's work, if a colleague had patched that
Status: fixed

**How it showed.** In the review of [edit-follows-slow-editors-backup](edit-follows-slow-editors-backup.md). The vessel's version, with the colleague's line added, was only in the history.
**Cause.** A program that renames a file which it once created is taken to know it, unless another site saved it. After the patch the version was this site's.
**Fix.** A file that this site has saved on top of another site's version counts as another site's here too (`may_hold_foreign_work`, `tree/src/local/stale.rs`). Only reading or saving it makes it known.
**Test.** `tests/defects/saves/editor-that-renames-patched-version-loses-it.sh` failed before in the first of its five ways, and passes.
**Cost.** A program that moves such a file unread to a name which it has read, and then overwrites it there, can leave a copy.
**Review.** Run with the vessel's version patched twice, edited by `sed -i`, given another mode, replaced by a copy of itself, and moved through another directory. Its work was kept as one copy each time.
An editor that had read the patched version, and one whose file only it had saved, left no copy. No flaw was found.
**Review.** Run in 24 ways: patched or not, three places aside, with and without pauses, and two kinds of save. Twenty kept the version. The four with a pause under `.bak` lost it:
see [editor-that-takes-its-backup-back-leaves-no-copy](editor-that-takes-its-backup-back-leaves-no-copy.md).
