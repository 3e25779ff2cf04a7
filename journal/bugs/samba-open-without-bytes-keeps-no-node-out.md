# A Samba handle for deleting, or for a stream, keeps no other node out
Status: fixed

Found by an independent test with real clients. A save through a second node's Samba succeeded, and the first client's close deleted it. An open stream was overwritten likewise.

**Cause.** Samba has only an `O_PATH` descriptor for such a handle, of which the kernel does not tell the mount. A write to a stream claimed nothing.

**Fix.** A node that is asked for a file's uses also looks among its Samba processes' descriptors. It says that it serves Samba as soon as that examines a file. A change of a stream claims the file.

**Test.** `clients/samba-open-without-bytes-keeps-no-node-out.sh`.

**Cost.** Only while several nodes serve Samba: each such question reads those descriptors, and each write to a stream asks the other nodes.
