# Through NFS, listing a folder failed if a file in it was deleted meanwhile
Status: fixed

**Found by** an independent test of the connectors.
**How it showed.** Beside a job that made and removed scratch files, about half of a workstation's listings failed with `ENOENT`.
**Cause.** Ganesha looks up each name that it has been given, and fails the whole listing if one has gone.
**Fix.** While the server's thread has the directory open, its lookups of names that have gone are answered from the listing's own view (`fs/src/names/listing.rs`). [A directory that has moved](nfs-listing-beside-moves-fails.md) is not.
**Test.** `tests/defects/connectors/nfs-listing-of-busy-folder-fails.sh`, which failed without the fix. `nfs-listing-skips-and-repeats-names` no longer excuses such a failure.
**Cost.** A lookup that misses looks through the node's open directories.
