# A file's maker wiped out the part that another node had saved
Status: fixed

**Found by** an independent test of the fixes to saves.

**How it showed.** Two workers opened a new file with `O_TRUNC` and wrote their own halves. The half that was saved first was gone, with no conflict copy.

**Cause.** The fix of `two-makers-of-a-file-leave-a-mixture` took whatever the maker had staged for the whole file.

**Fix.** The maker's writes are ranges like any others. Only if they clash with another node's rewrite, which then stays as a conflict copy, and have no gap, are they saved without the other's bytes (`fs/src/open/truncation.rs`).

**Test.** The script of this name, and `crates/fs/tests/fs/truncation.rs`.

**Cost.** Two whole writes of a new file leave a conflict copy.
