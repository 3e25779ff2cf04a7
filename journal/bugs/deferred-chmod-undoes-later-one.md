# A new file's chmod undid a later one from another node
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** A program changed the mode of a file that it had yet to save. Another node then changed it again, and the first mode came back.

**Cause.** The first change waited on its node for the file's save.

**Fix.** No change waits any more: see [loans.md](../loans.md).

**Test.** The script of this name.

**Cost.** A file of `tar x` takes six rounds instead of two.
