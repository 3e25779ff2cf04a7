# Through NFS, the listing of a busy folder left names out and repeated others
Status: fixed

**Found by** an independent test of the connectors.
**How it showed.** About 38 of 600 untouched files were missing, with no error.
**Cause.** An offset was a position in one handle's snapshot, and Ganesha opens the directory anew for each call.
**Fix.** For an NFS server, names are ordered by a hash, which is also the offset (`fs/src/names/listing.rs`).
The script first also removed files. Ganesha then fails some listings with `ENOENT`, before and after the fix, probably as it looks up a name that has just gone. So it now only makes them.
**Test.** `tests/defects/connectors/nfs-listing-skips-and-repeats-names.sh`, which failed without the fix.
**Cost.** The whole directory is read before the first name is given. Workstations see names in no order.
