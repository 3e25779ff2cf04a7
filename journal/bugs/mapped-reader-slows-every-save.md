# One reader of a large mapping slows every save at the site
Status: open

**How it showed.** A viewer on one node looked through a model of 256 MiB by a read-only mapping, while a job on another node added a line to it ten times a second. Other users' saves, in any folder and on the other nodes, took 0.4 s instead of 8 ms. The manual has only the save of that file wait. A tester found it at 0ec16ca0. Nothing is lost, and no answer is wrong.
**Cause.** By reading: `KernelCache::caught_up` waits for the refreshes of all files, and each call waits for that on each node. Dropping the pages of a large mapping that is being read takes longer than `LONGEST_WAIT`, so each call waits all of that.
**Remedy, not tried.** Have a call wait only for the refreshes of the inodes that it has changed.
**Test.** `tools/bench/stalls/mapped-reader-slows-every-save.sh`. It judges speed, so it needs a quiet machine and is not in `make test`.
