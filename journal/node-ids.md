# Node ids for directories that change behind the kernel's back

The plan was that a FUSE node id is the inode number, and that never caching names makes the kernel right. It holds for files. For
directories the kernel keeps more than names, and the tests with one program at a time could not show it: git, rsync, fsx, pjdfstest
and 4,500 random calls against a reference directory all passed. What showed it was the same random calls from six programs at once,
on four nodes at two sites, with only the rule that an error must be one that a local disk could give.

- **`ESTALE` from calls on a directory that another node had moved.** A run of 9,000 calls got it 13
  times. The kernel keeps a directory under one parent, and fails the call if it cannot get the locks to move it; inside `rename` it
  never can. Telling the kernel to forget the old name needs a lock that a waiting call may hold, and a new generation number would
  give `EIO` to everyone whose working directory it is. So the directory gets a second node id (`fuse/node_ids.rs`).
- **A directory was empty on one node only**, in 2 of 24 runs of the same test. The kernel marks the target of an `rmdir` or `rename` as
  dead, and lists it as empty for as long as it keeps it. I blamed revived directories, and wrote a test that passed without the fix:
  they get new inode numbers. What is left is a race, in which another node moves the target away after the kernel has looked it up.
  Such a directory too gets a second id, and it has not happened in the 81 runs since that got that far.
- **My first table of those ids moved whatever had last been seen under the old name**, though the kernel had long dropped it, and
  `ESTALE` came back in 6 of 40 runs. It now follows each answer that the kernel is given: none in 47 runs.
- **The order of answers does not tell what the kernel has done.** Under load, about one run in 20 still failed. The table now goes by
  [what the calling thread was told](bugs/racing-moves-confuse-the-kernel.md), and gives out no id whose parent is in doubt.

The price is that such a directory is known to the kernel twice. A process already inside kept the old path for `..`, until the node
[had the kernel move](bugs/dot-dot-leads-to-the-old-parent.md) the first.

About one run in 60 hung instead. The stacks of a hung node showed a deadlock in the site log, between listing contacts and applying
entries, which the promise checker had found too and which is fixed. Another 64 runs showed neither `ESTALE` nor an empty directory.
