# A page that an NFS client fetched for its cache counted as reading
Status: fixed

**Found by** a tester.
**How it showed.** A workstation fetched the page before changing it, in the same open. The vessel's version had no copy and no record.
**Cause.** What an NFS server had read was only a guess for later opens, but proof within the same one.
**Fix.** A save through an NFS server's handle is always blind, unless SQLite has locked it as a database. [The decision](../proof-of-reading.md) has the rest.
**Test.** `tests/defects/workstations/nfs-read-before-write-leaves-no-record.sh`.
**Cost.** A lasting record where a workstation has really read the file in that open, as the manual says.
