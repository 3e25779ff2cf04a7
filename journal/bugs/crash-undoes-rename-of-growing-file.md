# Crash undoes rename of growing file
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A recorder adds to the end of `track`, a file that was finished long before, and syncs it. It writes on, and somebody rotates the file: `mv track previous`, over the last rotation. The `mv` returns, and every node shows it. Then the recorder's node dies.
**Harm.** `previous` is again the file that the rename had replaced. `track` is gone, and its last finished version has no name: its bytes are only the beginning of a conflict copy. A job that reads `previous` gets the rotation before last.
**Cause, by reading.** A file that its maker has open counts as new, however old it is (crates/tree/src/local/replace.rs:119), so the rename is taken for a save by replacement. `disown_beginning` then forgets its last finished version as if that were only a header, and the replaced file stands in (crates/tree/src/local/namespace.rs:195, crates/tree/src/local/unfinished.rs:227).
**Test.** `tests/defects/handles/crash-undoes-rename-of-growing-file.sh`, which is expected to fail.
