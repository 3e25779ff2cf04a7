# A mapping of an open file showed an old version for good once its node had died
Status: fixed

**How it showed.** It was part of [paused-node-maps-old-version](paused-node-maps-old-version.md). In the audit's seed 1102 nine reads broke P8, all through mappings that had outlived their node.
**Cause.** When the node ends, the gate has the kernel drop the pages of open files. The advice that it used spares those that are mapped.
**Fix.** It also maps each such file privately, which makes FUSE drop all pages without asking the node (`drop_mapped_pages` in `fs/src/gate/reads.rs`). It now leaves alone a living mount that has been given the dead one's number.
**Test.** `tests/defects/nodes/killed-node-maps-old-version.sh` failed before, and passes now.
**Cost.** Such a program gets `SIGBUS` after its node has stopped, also for a restart, as it already did for a page that it had not read. Its descriptor is dead by then too.
**Review.** Run once with a writable shared mapping and a private one, and the node started again. Neither showed the old version, and a new open had the new one. The code was not read.
