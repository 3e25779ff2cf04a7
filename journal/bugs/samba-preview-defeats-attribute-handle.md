# After a preview, a pending delete behind a handle for attributes removed the newer version
Status: fixed

**How it showed.** Found by a tester of the fixes. Another site's save was deleted everywhere.
**Cause.** The preview counted as having seen that version, so the delete was taken to be for it.
**Fix.** Samba deletes only what it has open. So the node goes by whether the client has the present file open, where `/proc` tells (`deletes_earlier_version` in `fs/src/samba.rs`).
**Test.** `tests/defects/saves/samba-preview-defeats-attribute-handle.sh` showed it before, and holds now.
**Cost.** None.
**Review.** By a tester, of the fix as it then was: Read only, apart from pending deletes behind a read handle while a newer version was open, read or closed again, which kept that version.
