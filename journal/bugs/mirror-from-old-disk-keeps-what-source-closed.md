# If the node that runs `import --mirror` is put back from an old disk, later passes can leave open what the source has closed
Status: fixed

**Found by** an independent test of the operator's tools.
**How it showed.** The node that mirrors the old server is put back from a snapshot that is one pass old, and catches up. The source then closes a file that it had opened for a day. The next pass leaves it open to all. It also gives an old version the name of a drawing that only Hawser's users have changed since. `--compare` exits 0. The control only restarts the node.
**Cause.** crates/import/src/mirror/memory.rs lies outside the site log, and nothing ties it to the tree. So what later passes did passes for work done in Hawser.
**Fix.** A pass that changes the tree raises a count in its memory, and then at the site. If the site's is the higher, the memory is old. Rights that differ then count as changed on both sides, unless the source's inode is untouched. That pass lists what only the tree has, and exits 1. Also, a version that a pass has already saved, as the file's history shows, is not saved again. Refusing all passes was rejected: the only way on would be to delete the memory, which leaves the file open too. [A site that goes back as a whole](mirror-at-restored-site-keeps-what-source-closed.md) is not noticed.
**Cost.** Level 4, one row for each mirror, and two syncs and two commands for each pass that changes anything. After such a return, a right that was given in Hawser to something that the source has touched is taken away, and listed. What the forgotten passes added and the source has since deleted is listed, and not removed.
**Test.** `tests/defects/operator/mirror-from-old-disk-keeps-what-source-closed.sh`, and the stricter `mirror-from-old-disk-catches-up.sh` beside it.
