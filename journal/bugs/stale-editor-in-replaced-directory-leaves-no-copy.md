# A stale editor leaves no copy if its file's directory has been replaced
Status: open

**How it showed.** In a review of the fixes for stale editors. An editor loaded `project/hull.dwg`. Another site moved `project` aside and made a new one, with a newer drawing. The editor's save replaced that, with no copy.
**Cause.** What a program has read is known by the directory's inode and the name (`fs/src/editors.rs`). In the new directory it seems to have read nothing.
**Fix.** None yet. Remember each reading under its path too, and fall back on that. By reading, a site that is rebuilt and gets other inode numbers needs the same. Samba's table has to follow.
**Test.** `tests/defects/saves/stale-editor-in-replaced-directory-leaves-no-copy.sh`, which is expected to fail.
**Cost.** None.
