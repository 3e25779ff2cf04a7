# `getcwd` keeps a folder's old name after a rename beneath another spelling
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** A program stood in `Hull/draft` while `find hull -name draft -execdir mv draft final` ran. Its `getcwd` went on saying `Hull/draft`.
**Cause.** A regression of e2804bf3. The rename went through an alias, and the kernel moved only the alias's entry.
**Fix.** After a rename of an alias, the node looks the directory up by its true path (`change_names` in `crates/fs/src/fuse/names.rs`).
**Test.** `tests/defects/clients/rename-through-alias-leaves-old-working-directory.sh`.
**Cost.** `getcwd` has the old name for a moment after such a rename.
