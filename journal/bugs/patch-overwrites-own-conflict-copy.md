# A patch wiped out its own program's conflict copy
Status: fixed

**How it showed.** A program's record had become a conflict copy. It opened the file write-only and added another, and the first was in no file.
**Cause.** A stale editor's save takes the place of its own last save, so that two editors do not make a copy each time. That took the new bytes to come from the
process's basis. A patch is built on the file's present bytes.
**Fix.** A save says whether it is a rewrite, a patch or an append, and the tree knows what it was made from (`Source` in `tree/src/local/edit.rs`). A patch replaces only
the bytes that it was built on, also through an old handle. A rewrite replaces its program's copy only if the program had all of that: it wrote it whole, or patched it through a handle that reads.
At first no patch counted, and the promise checker found needless copies.
**Test.** `tests/defects/saves/patch-overwrites-own-conflict-copy.sh`, which failed before and passes now; `sites::a_patch_does_not_replace_its_programs_conflict_copy`
in `crates/fs/tests`; `records::*` in `crates/e2e`.
**Cost.** Programs that keep patching one file at two sites, without reading it, make a copy each time.
**Review.** An independent review tried a patch through a mapping, a `truncate` by name and an append. The program's copy stayed each time.
