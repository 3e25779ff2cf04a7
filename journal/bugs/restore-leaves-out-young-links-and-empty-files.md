# A restore leaves out young links and empty files in silence
Status: fixed

**Found by** an independent test of the operator's tools.
**Promise.** P32; history.md: "A file that is deleted, replaced or emptied leaves its last save, however briefly it lived", and "If anything is left out, it says what and why".
**How it showed.** A job makes a folder with a drawing, a symbolic link and an empty file, and the folder is removed within 2 s. `restore` brings back only the drawing, and exits 0. In the control the folder lives for 3 s.
**Cause.** crates/tree/src/local/last_save.rs keeps a draft's last save only if it has `bytes_apart`.
**Remedy.** Keep a last save for links too. Empty files may be too many, as programs make them for locks: if so, history.md must say that they leave nothing.
**Attempt.** Only read, not built. `is_work` in `unlogged_save` would have to take links and empty files. That adds log entries for every short-lived one, and there was no time to run the simulations and the tests that count entries.
**Test.** `tests/defects/operator/restore-leaves-out-young-links-and-empty-files.sh`.
