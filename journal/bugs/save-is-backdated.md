# A save was dated before a backup that had taken the old bytes
Status: fixed

**How it showed.** A program wrote a file and closed it later. An incremental backup on another node ran in between, and no later one took the new bytes.
**Cause.** The site set the change time back to that of the write, for git's sake.
**Fix.** The site's change time is that of the save. Only the node that saw the write goes on reporting the write's (`fs/src/change_times.rs`).
**Test.** `tests/defects/saves/save-is-backdated.sh`, which failed before and passes now;
`nodes::a_file_changes_with_the_write_on_its_own_node_and_with_the_save_on_the_others` in `crates/fs/tests`.
**Cost.** The nodes of a site can differ in a change time. Git reads a file once more on another node, or after a restart.
**Review.** Run with an append, a mapping and an `ftruncate`. Another node found all three files newer than a backup that ran before their close.
