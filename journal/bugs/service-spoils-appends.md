# With `serve --user`, appends from several nodes were overwritten and torn
Status: fixed

**How it showed.** An independent review pointed out that the fixes for [appends-overwritten](appends-overwritten.md) and [appends-torn](appends-torn.md) need `CAP_SYS_PTRACE`,
which `serve --user`, and so the Debian package, gives up. The test then missed 17 of 60 confirmed records.
**Cause.** Four things are known only from `/proc`, and such a node could not read any of them for another user: a write's flags and length, a rename's
arguments, a process's mappings, and its descriptors.
**Fix.** It asks its gate, which stays root (`fs/src/inquiry.rs`). The answers hold nothing of a program's memory.
**Test.** `tests/defects/saves/service-spoils-appends.sh` failed before and passes now.
**Cost.** On such a node each of those looks takes a trip to the gate and a new thread there. A node that has been broken into learns which inodes any process has open or mapped.
**What is left.** [unprivileged-node-misplaces-appends](unprivileged-node-misplaces-appends.md).
