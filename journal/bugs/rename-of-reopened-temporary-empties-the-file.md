# A file from `mktemp` that was renamed over another before its close showed empty at other sites, and stayed so after a crash
Status: fixed

**Found by** an independent test of the mount and Samba.
**How it showed.** A program opened the temporary file again, wrote it, and renamed it over a drawing. The other site read an empty drawing.
**Cause.** The temporary file's last whole version was the empty one, and the rename carried that to the name.
**Fix.** Such a file takes over the last whole version of the one that it replaces, also in an exchange (`inode_for_reuse` and `put`, `tree/src/local/edit.rs`).
Before an empty file replaces another, the other nodes are asked to save what they have staged for it.
**Test.** `tests/defects/clients/rename-of-reopened-temporary-empties-the-file.sh`, and `other-node-renames-reopened-temporary.sh` beside it, which both failed without the fix, and `crates/fs/tests/fs/finishing.rs`.
**Cost.** Renaming an empty file over another takes one more round, or up to 5 s beside a silent node.
