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

For the same reason a node that is told to stop does not save open files. Nobody was promised those writes, and they may be half a file.

## The kernel's caches

Names and attributes are not cached, so each call asks the site. Pages are kept across opens while the content is the same. The
kernel drops them only after our answer to an `open` has reached it, so a second `open` in that moment, told to keep them, could read
old bytes. We therefore count a drop only when the handle that asked for it comes back to us.
