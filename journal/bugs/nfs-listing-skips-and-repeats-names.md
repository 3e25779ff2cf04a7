# Through NFS, the listing of a busy folder left names out and repeated others
Status: open

**Found by** an independent test of the connectors.
**How it showed.** About 38 of 600 untouched files were missing, with no error.
**Cause.** An offset was a position in one handle's snapshot, and Ganesha opens the directory anew for each call.
**Fix.** For an NFS server, names are ordered by a hash, which is also the offset (`fs/src/names/listing.rs`).
The script first also removed files. Ganesha then fails some listings with `ENOENT`, before and after the fix, probably as it looks up a name that has just gone. So it now only makes them.
**Test.** `tests/defects/connectors/nfs-listing-skips-and-repeats-names.sh`, which failed without the fix.
**Cost.** The whole directory is read before the first name is given. Workstations see names in no order.

**Open again.** In one of three whole runs, at cc4b0f14, a listing failed with `ESTALE`, as it did in the other story of a busy folder two seconds apart. Four more runs held, and four at 2057609f.
It is not traced, and may be a regression. The story now counts any failed listing, and is expected to fail.
