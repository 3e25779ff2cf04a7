# A rewrite that the quota had refused replaced the whole version
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** `awk`, a script and Python's `zipfile` were each refused a write, and then wrote a few last bytes, which fitted. The close succeeded, and the stump had the name.

**Cause.** Any write that covered the first refused byte made the refusal good, and so did any append.

**Fix.** Every refused byte must be written (`fs/src/open/shortfall.rs`).

**Test.** The script of this name, and that file's own test.

**Cost.** A program that settles for a shorter file after a refusal must empty it first, or its close fails.
