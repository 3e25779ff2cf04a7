# An editor that loads a file after a save that changed nothing leaves a copy
Status: open

**Found by** a tester of 670fb385.
**How it showed.** In turns with another site, an editor rewrote a file's signature as it was, synced, read all of the file through that handle, and saved. The version that it had read became a conflict copy. A truncation to the same length does the same. Before 670fb385 there was only a lasting record.
**Cause.** From reading: after a save that changes nothing the handle gets its old basis back. But the reads of a handle that began by writing never count (`has_written_over`), so nothing renews it.
**Fix.** None yet.
**Test.** `tests/defects/offices/load-after-unchanged-save-leaves-copy.sh`.
