# A Samba client that renames and deletes by an old handle removes a newer version
Status: open

**How it showed.** Found by a tester of the clients. It is what is left of [samba-rename-forgets-open-file](samba-rename-forgets-open-file.md). The version stays in the history.
**Cause.** Samba renames by name, and so moves the newer version. The node still has the handle under the old name.
**Fix.** None was built. If the handle followed the name, then by reading a program that saves by way of a backup would leave the other site's version under that backup's name, and not as a conflict copy.
**Test.** `tests/defects/saves/samba-old-handle-renames-and-deletes-newer-version.sh`, which is expected to fail.
**Cost.** None.
