# A pending delete through Samba takes a save made at the same site
Status: fixed

Found by an independent test with real clients. A job renamed a new report into place while the old one waited for its last close. That close deleted the new one.

**Cause.** Samba deletes by name. The mount spared the name's new holder only if another site had put it there.

**Fix.** It is spared whoever put it there.

**Test.** `clients/samba-pending-delete-takes-own-sites-save.sh`.

**Cost.** None. A file that a job rewrites in place is still the file that was deleted, as on a local disk.
