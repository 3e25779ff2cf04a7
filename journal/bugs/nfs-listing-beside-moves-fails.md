# Through NFS, listing a folder can fail if a directory in it is moved meanwhile
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** The listing gives `ENOENT`. It is what is left of [nfs-listing-of-busy-folder-fails](nfs-listing-of-busy-folder-fails.md).
**Cause.** Ganesha looks up each name that it has been given, and fails the whole listing if one has gone.
**Tried.** Answering from the listing, as for files. That [gave other programs a wrong answer](nfs-listing-moves-working-directory-back.md), and was undone for directories that still exist.
**Fix.** The server is given an alias of the directory, as for another spelling. The kernel takes that for a second directory, and leaves the true one where it is.
At first that broke `getcwd` after 1 of 750 moves: a lookup that overlaps the rename drops the true entry, and `fuse/vacated.rs` took the alias for that entry and did not mend it.
**Test.** `tests/defects/connectors/nfs-listing-beside-moves-fails.sh`, which failed without the fix.
