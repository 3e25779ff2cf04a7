# A working mount was called unmounted
Status: fixed

**Found by** an independent test of the fixes, as a regression.
**How it showed.** Root starts a node with --user, and names the mount point by a link in root's home. The tree is mounted, and takes saves. Yet `/ready` says "unmounted" from the start, and the restart that the alarm advises changes nothing. In the control all may enter the link's directory. A relative --mount gets the same alarm once the directory in which the node was started is moved.
**Cause.** crates/node/src/alarms.rs, `own_fault`, follows the path as it was typed, anew each time and as the node's user. It should be resolved once, when mounting.
**Fix.** The mount point is resolved once, before the mount is made.
**Test.** `tests/defects/operator/sound-mount-is-called-unmounted.sh`.
**Cost.** None.
