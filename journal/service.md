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
