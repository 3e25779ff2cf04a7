# A file that is renamed before its close gets past a folder's quota
Status: open

**Found by** an independent test of the core.
**How it showed.** A program writes 9 MB to a temporary file elsewhere in the tree, renames it into a folder with a quota of 1 MB, and then closes it. Nothing is refused, however often it does so.
**Cause,** by reading. admit_rename (crates/fs/src/quotas.rs) passes the saved item to admit_move, which sees no staged writes.
**Fix.** None has been tried.
**Test.** `tests/defects/core/open-file-moves-past-quota.sh`, which is expected to fail.
