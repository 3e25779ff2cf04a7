# A stale editor that gave up a slow save, and saved later, left no copy
Status: fixed

**How it showed.** In the review of [editor-that-renames-patched-version-loses-it](editor-that-renames-patched-version-loses-it.md). An editor renamed a version that it had not seen to `.bak`, and back after 4 s.
Its next save replaced that version, which was then only in the history.
**Cause.** After 2 s a backup is a new file of this site's. When that came back, the site let go of the unseen version, and nothing said any more whose work it was.
**Fix.** A file that brings the bytes of an unseen version back to their name counts as made from that version (`adopt_if_back`, `tree/src/local/unseen.rs`).
**Test.** `tests/defects/saves/editor-that-takes-its-backup-back-leaves-no-copy.sh` failed before, and passes.
**Cost.** None known.
