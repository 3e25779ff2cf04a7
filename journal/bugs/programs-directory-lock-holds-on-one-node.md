# Two nodes can hold the lock on a directory that no shell has opened
Status: tried and failed

**How it showed.** It is what is left of [directory-lock-holds-on-one-node](directory-lock-holds-on-one-node.md).
**Cause.** The node hears only of the open, which is the same as one for listing or syncing.
**Fix.** [Permits](../excluding-nodes.md#locks-on-directories) would serve any program, and the commit "Try a permit for every plain open of a directory" gave them to all but Samba. The script then held, though an open with `O_DIRECTORY` was still not covered.
But a save that syncs its directory took 16 to 20 ms instead of 11, 236 ms while another node had the directory open, and 3 s each time while that node was paused, on a loaded machine. That breaks P12, so it was taken out.
An open that did not wait would make `LOCK_NB` fail on a free lock.
**Test.** `tests/defects/locks/programs-directory-lock-holds-on-one-node.sh`, which is expected to fail.
**Cost.** Lock a file.
