# A rename through Samba moves another file
Status: fixed

**Found by** an independent test of the mount, SQLite and Samba.
**How it showed.** Another site archived a folder and began a new one. A program renamed its open log, and the new folder's log moved.
**Cause.** Samba renames by the path that it remembers. Only `unlink` guarded against that, and for a handle without bytes only while the kernel had the same path.
**Fix.** Samba examines the handle just before the call, so it means the open file that it examined last (`crates/fs/src/samba/old_paths.rs`). A rename of anything else is refused, unless that
is a later version of the same document. A directory is moved or removed only if the client has it open.
**Test.** `tests/defects/clients/samba-rename-moves-another-file.sh`, and `samba-handle-takes-what-came-to-its-path.sh` for folders and deletes.
**Cost.** Each rename and `rmdir` through Samba looks at that client's descriptors, as each delete did already.
