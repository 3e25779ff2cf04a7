# A listing through NFS made `getcwd` fail in a directory that had just moved
Status: fixed

**Found by** an independent test of the fixes.
**How it showed.** A job moved its working directory out of a folder that a workstation was listing. `getcwd` gave `ENOENT` after 34 of 150 moves. It was a regression, from a034b8d2, and was in no release.
**Cause.** The server's lookup of the old name was answered from its listing. The kernel has one name for a directory, and moved it back for every process.
**Fix.** A directory that still exists is not found under its old name (`as_listed_for`, `fs/src/names/listing.rs`).
**Test.** `tests/defects/clients/nfs-listing-moves-working-directory-back.sh`, which failed without the fix.
**Cost.** [That listing fails again](nfs-listing-beside-moves-fails.md).
