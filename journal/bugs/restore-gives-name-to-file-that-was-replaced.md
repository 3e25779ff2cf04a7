# After a file is moved over another and deleted at once, `restore` brings back the one that it replaced
Status: fixed

**Found by** an independent test of the history.
**How it showed.** A script moves the new revision over a drawing, and a clean-up deletes the drawing just afterwards. `hawser restore` brings back the old revision. The new one is not found under its earlier name either. A restore of the folder makes it a conflict copy. In the control four seconds lie between the move and the delete.
**Cause.** crates/tree/src/local/seal.rs logs the move and both deletes together. node/src/restore/choice.rs, `holder`, then takes the replaced file for the name's last holder.
**Fix.** The draft with the first removal from a name is sealed before the second, so the log is as if the calls had been slow. Where one entry has both all the same, the file that it moved there counts as the later.
**Test.** `tests/defects/commands/restore-gives-name-to-file-that-was-replaced.sh`, and `restore-picks-among-files-moved-to-one-name.sh`.
**Cost.** One more entry.
