# A file's new owner read bytes that were written over on a node that cannot save
Status: fixed

**How it showed.** The review of [opening-a-folder-outruns-silent-node](opening-a-folder-outruns-silent-node.md) gave such a file away with `chown`. The new owner read the old bytes, at both sites.
**Cause.** The site withheld the version, but nothing is withheld from a file's owner.
**Fix.** Giving such a file away failed with `EBUSY` at first. Now it succeeds, and the version [is withheld from the new owner](owner-reads-withheld-bytes.md).
**Test.** `tests/defects/access/chown-outruns-silent-node.sh` failed before and passes now.
**Cost.** The new owner gets `EACCES` until the file is saved again.
**Review.** Run with the node paused: a `chown` by way of root, after a `chmod`, with the group, of a file that its owner cannot read, and of a readable file in a private folder were all refused, and giving
the folder away showed nothing. A `chown` at another site broke it, and so did opening a folder to a file's owner: [owner-reads-withheld-bytes](owner-reads-withheld-bytes.md).
