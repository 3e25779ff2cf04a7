# Serving the mount through NFS

Ganesha's VFS back end worked at the first try, with two faults that a short trial would not show.

- **It is one process for all users.** So one engineer's read of a version passed for proof that another had read it, and the other's save left neither a copy nor a record.
  Knowing each user apart would need the user of each read, and workstations read from their caches anyway. So nothing that this process has read is proof.
- **Its handles are the kernel's**, which FUSE honours only while the inode is cached, unless the file system answers lookups of `.` and `..`. The mount now does.
  A directory that has moved may have another node id, so its old handle can still go stale.

## It judges users by the mode

Debian's Ganesha reads no access lists, and opens everything as root. So Bob read and wrote files that a list closed to him, and read the past of a folder that had since been closed.
`Disable_ACL = false` changed nothing. Showing it a narrower mode was not tried, since the kernel keeps one mode for all callers. The mount now refuses it whatever needs more than the mode to judge.
Refusing the open itself failed the listing of the whole folder, so it is the read that is refused. That shuts out the owner too. A name that the kernel has on loan is not looked up, so its size and times may still show to somebody who guesses it.

It also keeps a saved file open for writing, still so after 100 s. That gave a notice in root's name, and a guard shut other sites out. Its handles now give none.

The test machine's kernel has no NFS client, so the story uses libnfs. Its `O_CREAT` is always exclusive, and gives mode 600.
