# A stale editor left no copy if its file's directory had been replaced
Status: fixed

**How it showed.** In a review of the fixes for stale editors. An editor loaded `project/hull.dwg`. Another site moved `project` aside and made a new one, with a newer drawing. The editor's save replaced that, with no copy.
So it did if a directory further up was replaced, through Samba, and after its site had been rebuilt with other inode numbers.
**Cause.** What a program had read was known by the directory's inode and the name (`fs/src/editors.rs`). In the new directory it seemed to have read nothing.
**Fix.** Each reading is remembered twice (`Address`): by the directory's object, which lasts through moves and rebuilds, and by the path. The path counts where the directory has no entry.
Samba's table and its open documents go by the same two keys.
**Test.** `stale-editor-in-replaced-directory-leaves-no-copy.sh`, `stale-editor-under-replaced-ancestor-leaves-no-copy.sh` and `rebuilt-site-forgets-stale-editor.sh`, in `tests/defects/saves`, failed before and pass.
**Cost.** Each open, save, create, rename and delete walks up to the root once. The table of editors takes twice the memory. The data format and the version of records were raised.
**Review.** Run with five ways to save: a directory that was moved aside, removed, prepared under another name or replaced twice, a file that was moved in, and a later edit in the old directory all left the copy.
A program's own new directory left none, and a private version did not come back in the open directory. Symbolic links broke it: [stale-editor-behind-changed-link-leaves-no-copy](stale-editor-behind-changed-link-leaves-no-copy.md).
