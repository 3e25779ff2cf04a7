# A Samba client that renames and deletes by an old handle removes a newer version
Status: fixed

**How it showed.** Found by a tester of the clients. It is what is left of [samba-rename-forgets-open-file](samba-rename-forgets-open-file.md). The version stays in the history.
**Cause.** Samba renames by name, and so moves the newer version. The node still has the handle under the old name.
**Fix.** A client's handle on an earlier version is known under the new name too. A backup can still be deleted, since Samba's delete is now told by [the handle that it examines](samba-delete-of-renumbered-name-does-nothing.md).
**Test.** `tests/defects/saves/samba-old-handle-renames-and-deletes-newer-version.sh`.
**Cost.** None.
