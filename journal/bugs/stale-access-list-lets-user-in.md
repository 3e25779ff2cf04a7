# Another node honoured a withdrawn access list
Status: fixed

**How it showed.** A user who had been taken off the list read the file under its new name.
**Cause.** The kernel keeps an access list for as long as the attributes are valid, and the lookup of a new name lent those afresh.
**Fix.** The kernel is lent no attributes, so it reads the list for every check. See [What the kernel may keep](../fresh-reads.md#what-the-kernel-may-keep).
**Test.** `tests/defects/access/stale-access-list-lets-user-in.sh`, which failed before and passes now.
**Cost.** As for [paused-node-overwrites-saved-line](paused-node-overwrites-saved-line.md).
**Review.** Run: a process on another node, with its working directory inside and a descriptor open, reopened by name and through `/proc/self/fd` just after `setfacl -b`,
`setfacl -x` and `chmod g=`, of a file and of a directory. All were refused.
