# Through NFS, listing a folder fails if a file in it is deleted meanwhile
Status: open

**Found by** an independent test of the connectors.
**How it showed.** A folder has 600 drawings, and a job makes and removes scratch files beside them. About half of a workstation's listings fail with ENOENT, as if the folder were gone. Before commit 3d82c795 they rarely failed, but had wrong names. In the control the job removes nothing.
**Cause,** by reading. probably that Ganesha looks up each name that it has been given, and fails the whole READDIR if one has gone. Each lookup is a call on the node, so that takes long. `list_by_hash` in crates/fs/src/names/listing.rs now spreads the short-lived names over all of a listing's calls.
**Fix.** None has been tried.
**Test.** `tests/defects/connectors/nfs-listing-of-busy-folder-fails.sh`, which is expected to fail.
