# Staging writes, and when other sites may see them

## The problem

A `write` cannot cost a durable round, so writes wait on their node until `close` or `fsync`. Meanwhile another node may save the
same file, and within a site nothing may fork or be lost.

## What a stage holds

A private copy of the file would cost its whole size at each open, and its save would undo the other node's. So a stage holds only
the changes: ranges, the shortest truncation, the furthest end. It does not know its base. The save names the content that it was
built on; if the site has other content by then, it refuses, and we apply the same stage to that.

Appends have no offset until the save. A stage of appends counts from the end of whatever the base turns out to be. Mixing them with
positioned writes has no good meaning, so the stage is saved first; that is rare, and costs one round. Files opened with `O_APPEND`
bypass the page cache, because the kernel splits a cached write at a page that it has not read, and a save between the halves
would let another node's line in between.

Ordering each append through the site log at `write` would also work, at a durable round for every line of every log file.

## Who holds a save back

`command > file` closes a duplicate descriptor before writing, and FUSE cannot tell that from the last close. So a close makes a
draft, and the release lets it go. My first plan was to let go when the node's last *writable* handle was released. Then one daemon
with the file open for writing would keep everybody's saves from other sites for ever. Now only handles whose writes are in the
draft hold it.

For the same reason a node that was told to stop did not save open files. That lost days of an instrument's log; see [open files](open-files.md).

## The kernel's caches

Names are not cached, and attributes only under a lease. Pages are kept across opens while the content is the same. The
kernel drops them only after our answer to an `open` has reached it, so a second `open` in that moment, told to keep them, could read
old bytes. We therefore count a drop only when the handle that asked for it comes back to us.

## What went wrong

- **A save could starve.** I had reasoned that a refused save means that another succeeded, so the site makes progress. True, and no
  comfort: against a node that synced in a loop, a 12 MiB edit had not got in after 60 s. Now a save that is overtaken twice takes a
  site lock of its own kind, and saves that see that lock queue for it. Saves that meet nobody pay one local read.
- **`flock -n` failed against a program that had exited.** Its lock ends at the release, which `close` does not wait for. A refused
  lock now waits for this node's releases, and briefly for others'.
- **Closing a file moved its change time**, since the tree stamped the save. pjdfstest found it. The node that made the write now goes on reporting its time.
- **A refused write stayed readable on its node for good.** The promise checker found it, on a full disk. I had taken it that the
  kernel discards a page whose write fails; this one does not. A refusal now counts as a change, so the next open drops the pages.
- **A save that never left its site**, in 1 of 23 runs of concurrent random calls. The stuck node's rows showed a closed file that was
  still held, with no handle left to release it. Merges and conflicts can both part a hold from its number; I did not find out
  which did here. Rather than trust that every such path is closed, each node now checks its holds against its handles every 2 s.
  At first that left out files that were only created, and 1 run in 20 stuck on one: new, empty and so likely to merge. A handle took
  over the number of whatever its file had merged with; it now keeps its own. 66 runs in a row have passed since.
- **Not explained:** before that last change, some of those runs put saves in `Recovered/` within seconds, though the site cannot have
  forgotten anything by then. No bytes were lost. I suspect merging again, and have not looked for it since.
- **Sweeping ended processes read `/proc/PID/stat`.** That waits for a process in `exec`, which may be waiting for us to close its
  files. Found by reading, never seen; it now asks with signal 0.

## A node that could not die

After a lock is granted we tell the kernel to drop the file's pages, which waits for any read of them that is in progress. A node that
is sent `SIGKILL` at that instant can neither answer the read nor leave the call, and does not finish dying until `umount -f` on its
mount. It needs a second reader on the same node, a change from another node, and the kill, all at once. Without
that call, a mapping would stay old under a lock, which is a wrong answer rather than a wait. We took the risk until the promise checker met it;
[a watchdog](bugs/killed-node-never-dies.md) now ends the wait.

## Holds that no release ended

A close holds a save back from other sites until the release, which names an inode number. Some holds stayed for good, and a sweep
every 2 s was added before the cause was known. Reading the code gave two, and the simulator reproduced both. Each needs the open file
to merge with an equal one. A save then holds both, and they part before the release; or a rename keeps only the other's number.
Now a hold remembers the number under which it was taken. The sweep stays as a guard, and logs a warning if it ever finds one.
