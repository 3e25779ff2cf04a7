# Two nodes can hold the lock on a directory that no shell has opened
Status: tried and failed

**How it showed.** It is what is left of [directory-lock-holds-on-one-node](directory-lock-holds-on-one-node.md).
**Cause.** The node hears only of the open, which is the same as one for listing or syncing.
**Fix.** [Permits](../excluding-nodes.md#locks-on-directories) would serve any program, but would add two rounds to those opens too.
**Test.** `tests/defects/locks/programs-directory-lock-holds-on-one-node.sh`, which is expected to fail.
**Cost.** Lock a file.
