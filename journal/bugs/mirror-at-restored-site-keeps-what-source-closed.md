# If the whole site that runs `import --mirror` is put back from old disks, later passes can leave open what the source has closed
Status: fixed in 0.3.0, whose script holds. What follows is from when it was open

**Found by** trying the variants of [one node's old disk](mirror-from-old-disk-keeps-what-source-closed.md).
**How it showed.** A site's only node is put back from a snapshot that is one pass old, and gets that pass's changes from another site. The source then closes a file that it had opened for a day. The next pass leaves it open to all. The control only restarts the node.
**Cause.** crates/import/src/mirror/tally.rs compares the memory with a count at the site, and here both have gone back. In the log, a pass's changes look like any others by root.
**Fix.** None has been tried. The count would have to travel between sites, as an operation of its own.
**Test.** `tests/defects/operator/mirror-at-restored-site-keeps-what-source-closed.sh`.
