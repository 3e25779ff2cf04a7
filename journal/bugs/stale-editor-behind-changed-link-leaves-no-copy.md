# A stale editor left no copy if a symbolic link in its path had changed
Status: fixed

**How it showed.** In the review of [stale-editor-in-replaced-directory-leaves-no-copy](stale-editor-in-replaced-directory-leaves-no-copy.md). An editor loaded `current/hull`, and another site pointed `current` at a newer
revision. The editor's save replaced that drawing, with no copy. So it did if a link had taken the place of the directory or the file, or the other way round.
**Cause.** The kernel follows links, so a call names only the real file, of which the editor had read nothing.
**Fix.** The kernel reads a link each time that it follows one, and the node remembers each thread's last eight (`fs/src/links.rs`). From those it spells the path as the program did, which is a third key for a reading.
**Test.** `tests/defects/saves/stale-editor-behind-changed-link-leaves-no-copy.sh` failed before, in all six ways, and passes now.
**Cost.** Following a link walks up to the root once. A program that has followed a link, and then writes unread over another site's file in its new target by the real path, can leave a needless copy.
**Limit.** A link outside the tree is not seen, nor one whose target leaves the tree and comes back by another way than the mount point. No file system is told of those.
