# Opening a folder showed bytes that were written over on a node that cannot save
Status: fixed

**How it showed.** It was what was left of [opening-a-folder-outruns-unsent-writes](opening-a-folder-outruns-unsent-writes.md). The new bytes are on no disk, and only their own node has ever shown them.
**Cause.** That node is paused, cut off, full or slow, and no other knew which files it had written over. To wait for it, or to refuse, would let any one dead node stop every `chmod` (P12, P6).
**Fix.** Before a node first writes over a file that not everybody can read, or gives a writable mapping its pages, it tells the site by a lock of a new family, `Overwrite`. That lasts until the file's last
writer closes it, or the node stops or starts. A call that opens something up has the site withhold those files, for each node that has not said that it has saved them (`Call::Withhold`).
A version that such a node has saved but still holds is not in the log and cannot be withheld, so the call then fails with `EBUSY`, until the node is back or given up.
**Test.** `tests/defects/access/opening-a-folder-outruns-silent-node.sh` and `silent-node-keeps-old-bytes-private.sh` failed before and pass now.
**Cost.** On a site of several nodes, rewriting a private file in place takes two more rounds of the site log, and its first write waits for a majority. A file may be withheld needlessly: if it was only mapped,
or has been saved since. Others then get `EACCES` until it is saved again. The formats have changed.
**Limit.** A database's files are not announced, as they are not saved before an opening up either. SQLite leaves old bytes in free pages in any case.
**Review.** Run with a paused node, and read at two sites: a mapping of pages that were cached, `ftruncate`, a punched hole, `copy_file_range`, `setfacl`, moving a file or a folder out, and a rename
afterwards all held. `chown` broke it: [chown-outruns-silent-node](chown-outruns-silent-node.md). A full disk and a cut link were not run.
**Second review.** Run with the node cut off: truncations, a hole, `copy_file_range`, mappings of pages that had been read before or were made writable later, a second rewrite after an `fsync` and a renamed file,
opened up by `chmod`, `setfacl`, `chgrp` or a move. Another user got none of the old bytes, at either site.
