# A program that appended to a file which another had emptied got a copy of its own last save each time
Status: fixed

**How it showed.** A tester of [the fix for deputies](deputy-on-another-node-leaves-no-copy.md), which caused it, repeated `truncate` and an append after one version from another site.
**Cause.** An append never counted as seeing the file, so the program stayed stale, and each emptied version was held for it.
**Fix.** An append to an empty file has written all of it, and counts as seeing the result (`stage_from`, `fs/src/handles.rs`).
**Test.** `tests/defects/saves/refilled-file-is-copied-every-time.sh` failed before, and passes.
**Cost.** None.
