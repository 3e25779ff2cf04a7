# How little privilege the service needs

Only mounting needs any. The options, compared on paper:

| | Why not |
|---|---|
| An ordinary user and the set-id `fusermount3` | It rules out `NoNewPrivileges` and with it a system call filter, and needs an edit of another package's `/etc/fuse.conf` |
| An ordinary user with `CAP_SYS_ADMIN` | The process that parses the network would keep what is nearly root |
| **Mount as root, then become the user** | Chosen: `serve --user` |

The node mounts before it has read its data, so the kernel holds calls until it is ready. It also opens the kernel's read-ahead setting while it
may, because that can be set only later. It cannot unmount, so the unit does.

`systemd-analyze security` gives 4.1, "OK". It counts the three capabilities that are gone a moment after the start, and the lack of
`ProtectSystem` and its like, each of which would hide the mount from everybody else.

This machine does not run systemd. The test runs the unit's own command lines under its capabilities with `setpriv`, and reads the result in `/proc`.
The system call filter has never been in force: under `strace`, two nodes that imported and traded files made 84 kinds of call, all of which it allows.

## The exact rules in 0.3.0

This is the long form of what the manual says, with the thresholds and rare cases that it leaves out.

With `serve --user`, as in the Debian package, the node is root only until it has mounted, and has no capability by the time that it
opens its port. One process stays root: `hawser gate`, which [makes `sendfile` ask the node](../docs/semantics.md#several-nodes-of-one-site). It opens no port, and reads neither
the data directory nor any file's bytes. It may trace every process, and over a pipe it tells the node these things about one: the length and flags of the write that it is in, whether it is
renaming a file to a given spelling, whether its call would follow or move a given name, whether it is in a `close`, which inodes it has mapped for writing, and whether it, or one that it started, has a given inode open.
It also says whether any process has a given inode as its output, or mapped. For a node whose user may not enter the tree's root, it looks up the files whose cached pages are out of date. No answer has a program's bytes or addresses.
It changes two things in other processes: it sets `O_DIRECT` on a descriptor of the mount that one copies from, and it restarts a `copy_file_range` that has met a file's old end.
While the node stands still, it has the kernel drop the mount's cached pages.
While another node may lock a directory that a script here has open, each start of `flock` on the machine waits for the gate to read its last argument.

A port under 1024 is bound for the node by `hawser binder`. That has only `CAP_NET_BIND_SERVICE`, binds only the first port that it is asked for, and ends as soon as the node listens.
