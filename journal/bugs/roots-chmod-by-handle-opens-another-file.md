# Root's `chmod` through an `O_PATH` descriptor opened up another user's file
Status: fixed

**How it showed.** The tester of [racing-moves-confuse-the-kernel](racing-moves-confuse-the-kernel.md), whose fix had caused it, had another site move a private file over the one that root's program held.
**Cause.** To spare it `ESTALE`, root's change went to whatever had the name, even with other rights (`next_version_with_same_access` in `fs/src/attributes.rs`). But the kernel would not have made that call again.
**Fix.** That is undone.
**Test.** `tests/defects/access/roots-chmod-by-handle-opens-another-file.sh` failed before, and passes now.
**Cost.** Root gets `ESTALE` like any user if such a file is replaced twice during one call.
