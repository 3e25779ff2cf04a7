# A rename that only changes case does nothing beneath a directory of the new spelling
Status: fixed

**Found by** an independent test of the mount and Samba.
**How it showed.** A rename of `Hull/hull` to `Hull/Hull` succeeded, and changed nothing.
**Cause.** The lookup of the new spelling must find nothing. The node could not tell it from that of a directory on the way, and gave up if the name was in the paths twice.
**Fix.** The kernel asks for a directory's attributes before each step, but not between a rename's last two lookups. So the name is hidden only straight after the same thread has found its other spelling in the same directory.
**Test.** `tests/defects/clients/change-of-case-is-skipped-under-namesake.sh`. A unit test in `respelling.rs` expected the node to give up on such paths, and now expects the opposite.
**Cost.** Where case is ignored, each lookup notes its name in memory.
