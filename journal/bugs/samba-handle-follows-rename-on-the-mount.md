# A rename on the mount made the node forget what a Samba client had open
Status: fixed

**How it showed.** Found by a tester of the fixes. The client then replaced another site's version with no copy.
**Cause.** The fix of [samba-rename-forgets-open-file](samba-rename-forgets-open-file.md) had handles follow any rename on the node, but Samba keeps the name that it opened.
**Fix.** A client's handle follows only Samba's own renames (`rename_checked` in `fs/src/names.rs`).
**Test.** `tests/defects/saves/samba-handle-follows-rename-on-the-mount.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Read only, apart from pending deletes behind a read handle while a newer version was open, read or closed again, which kept that version.
