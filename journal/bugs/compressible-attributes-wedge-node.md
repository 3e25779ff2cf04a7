# Deleting files whose large attributes compress well stopped a full node
Status: fixed

**How it showed.** It had been suspected in [root-deleting-attributes-wedges-node](root-deleting-attributes-wedges-node.md). With attributes of zeros, the eighteenth delete of that story hung.
**Cause.** A rename or a delete was weighed by the compressed size of the attributes, so these passed for small. After a failed flush the rows wait in memory, uncompressed.
**Fix.** `Site::admit_rewrite` takes both sizes: the plain one for the memory, and the compressed one for the disk.
**Test.** `tests/defects/nodes/compressible-attributes-wedge-node.sh` failed before and passes now.
**Cost.** While over 2 MB of rows wait in memory on a full disk, such files too cannot be renamed or deleted.
**Review.** Run once with `mv`, `chmod`, `chown` and `setfattr -x` in place of the deletes, and attributes of repeated text. Each succeeded or was refused, and all files could be deleted once there was room.
