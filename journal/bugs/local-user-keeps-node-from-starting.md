# A local user takes a stopped node's port, and keeps it from starting
Status: fixed

**Found by** a review of [the console's key](../console-key.md) (K86).
**How it showed.** `serve` exited with `cannot listen`, and nobody had the tree.
**Cause.** A node could not run without a port.
**Fix.** One that has served before starts without it, raises `not-listening`, and takes it once it is free. It still exits if the holder proves to be of its own site, which keeps a copy of a data directory from running beside its original.
**Test.** `tests/defects/admitted/local-user-keeps-node-from-starting.sh`.
**Cost.** A silent holder delays the start by some seconds, and an original that is paused no longer stops its copy.
**Limit.** Nobody can call the node meanwhile, so one of several cannot follow its site. Only a port under 1024 rules that out, and the README still lists it.
