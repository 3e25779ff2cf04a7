# A node went on in silence when its gate had been killed
Status: fixed

**How it showed.** From reading the fix for [paused-node-sends-old-version](paused-node-sends-old-version.md).
**Cause.** With its listener gone, `fanotify` lets every read pass, and nothing watched that process.
**Fix.** The node saves its open files and stops, with a message. It cannot start another gate: it may have given up root, and the kernel decides at each `open` whether reads will be stopped.
**Test.** `tests/defects/nodes/killed-gate-goes-unnoticed.sh` failed before and passes now.
**Cost.** Killing the gate restarts the node. Nobody is left to drop the pages of the files that are then open, so `sendfile` may still be answered on the dead mount.
**Review.** Run with the gate stopped for 3 s, and then ended by SIGSEGV and SIGABRT. The node saved what was open, said why, and stopped.
