# After a restart of its node, an editor overwrote a version that it had not seen
Status: fixed

**How it showed.** An editor loaded a drawing, a vessel's version arrived, and the node was restarted. The editor's save left no copy.
**Cause.** What each process had read was only in the node's memory.
**Fix.** The table is also in [a file](new-disk-forgets-stale-editor.md), with the id of the boot. It needs no sync, since the editors end with the kernel. A thread writes it
at once, so only a read in the last moment before a kill, or while the disk takes no writes, is forgotten.
Leaving a copy for every process that is older than the node would have made one for each long-lived shell.
**Test.** `tests/defects/history/restart-forgets-stale-editor.sh`, which failed before and passes now.
**Cost.** A small write, off the caller's path, for each name that a process reads for the first time.
**Review.** An independent review stopped the node and then killed it before the save. The unseen version became a copy.
