# If a site's other nodes are full, Samba refuses a save only at its close, which Windows programs never hear of
Status: open

**Found by** an independent test of failures that other systems have had.
**How it showed.** Two of a site's three disks are full, and Samba runs on the third. A client saves over a drawing, and moves a survey onto the share. Every create and every write succeeds. Only the closes are answered DISK_FULL, and the writes are thrown away. But Windows gives no program the status of a close: CloseHandle succeeds, and Explorer then deletes the source of a move. The drawing is the old one, and the survey is an empty file. Hawser does refuse the write when the node's own disk is the full one. No Windows machine was used. The client here heeds every status but that of a close.
**Cause,** by reading. a write is admitted by the room on its own node (crates/fs/src/open/handles.rs, `edit`), and the majority is asked only by the save (crates/fs/src/open/save.rs). docs/semantics.md says "Check what `close` returns", which no program on Windows can. The places are guessed.
**Fix.** None has been tried.
**Test.** `tests/defects/public/samba-save-is-refused-only-at-close.sh`, which is expected to fail.
