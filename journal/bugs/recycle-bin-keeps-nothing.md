# Recycle bin keeps nothing
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** An administrator adds Samba's recycle bin to the share, as on the old server. A user deletes a drawing, and it is not in the bin. `hawser status` says that the share lacks Hawser's module. In the control the bin's folder has been made beforehand.
**Harm.** Samba's recycle bin deletes files instead of keeping them, and the node raises an alarm whose advice is wrong.
**Cause, by reading.** `recycle` makes its folders in the course of an unlink. crates/fs/src/samba/clients.rs:165 refuses whatever is made outside an open, with EROFS and that alarm. Samba then removes the file.
**Test.** `tests/defects/reported/recycle-bin-keeps-nothing.sh`, which is expected to fail.
