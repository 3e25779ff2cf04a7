# A rename that only changes case does nothing beneath a directory of the new spelling
Status: open

**Found by** an independent test of the mount and Samba.
**How it showed.** A script renames Hull/hull to Hull/Hull. The call succeeds, and nothing changes. It is so whenever any directory in either path is spelt like the new name.
**Cause,** by reading. crates/fs/src/names/respelling.rs, `is_new_spelling`, gives up if the name is in the paths more than once. The kernel then finds one inode under both.
**Fix.** None has been tried.
**Test.** `tests/defects/clients/change-of-case-is-skipped-under-namesake.sh`, which is expected to fail.
