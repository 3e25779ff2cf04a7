# Two Windows programs' records leave their file when both lose their connections
Status: fixed

**Found by** an independent test of the mount's fixes.
**How it showed.** Two clients each write a record of one file, with no lock or flush. One after the other loses its connection. The file then lacks the earlier writes.
**Cause.** A regression of fa2789c9: the second has no partner left, so all that both wrote is set aside as half a rewrite.
**Fix.** Writers of records are marked as partners when they write, and stay so until the file is next whole (`note_partners` in `crates/fs/src/open/progress.rs`). One that empties the file, or works its way through it from the start, has none.
**Cost.** Half an update in place stays under the name if another program has changed a record meanwhile, as it already did while that program had the file open.
**Test.** `tests/defects/clients/departed-samba-writers-records-go-to-a-copy.sh`.
