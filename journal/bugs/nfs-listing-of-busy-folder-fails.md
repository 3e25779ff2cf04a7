# Through NFS, listing a folder failed if a file in it was deleted meanwhile
Status: open

**Found by** an independent test of the connectors.
**How it showed.** Beside a job that made and removed scratch files, about half of a workstation's listings failed with `ENOENT`.
**Cause.** Ganesha looks up each name that it has been given, and fails the whole listing if one has gone.
**Fix.** While the server's thread has the directory open, its lookups of names that have gone are answered from the listing's own view (`fs/src/names/listing.rs`). [A directory that has moved](nfs-listing-beside-moves-fails.md) is not.
**Test.** `tests/defects/connectors/nfs-listing-of-busy-folder-fails.sh`, which failed without the fix. `nfs-listing-skips-and-repeats-names` no longer excuses such a failure.
**Cost.** A lookup that misses looks through the node's open directories.

**Open again.** In one of three whole runs, at cc4b0f14, a listing failed with `ESTALE`, as it did in the other story of a busy folder two seconds apart. Four more runs held, and four at 2057609f.
It is not traced, and may be a regression. The story now counts any failed listing, and is expected to fail.
