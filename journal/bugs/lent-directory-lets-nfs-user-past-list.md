# Through NFS, a user got past an access list while a folder was busy
Status: fixed

**Found by** an independent test of the connectors.
**How it showed.** He moved a file out of a folder that was closed to him.
**Cause.** A loan spared the kernel the only lookup that refuses Ganesha.
**Fix.** [Loans](../loans.md) are gone.
**Test.** `tests/defects/connectors/lent-directory-lets-nfs-user-past-list.sh`, which failed without the fix.
**Cost.** See that entry.
