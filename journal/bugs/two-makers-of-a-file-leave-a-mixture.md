# Two nodes that each made a report left a mixture of the two
Status: fixed

**Found by** an independent test of the mount.

**How it showed.** A job created a file with `O_TRUNC` and wrote it. Another node saved a longer one before its close. The name had the first, followed by the second's tail.

**Cause.** A creation is no truncation, since another node may write first. So the maker's whole file was applied as a patch.

**Fix.** If such a maker's whole file clashes with another node's rewrite, it is saved without the other's bytes (`fs/src/open/truncation.rs`). A first, wider rule lost data: see `maker-wipes-out-another-nodes-save`.

**Test.** The script of this name, and `crates/fs/tests/fs/truncation.rs`.

**Cost.** The other version stays as a conflict copy.
