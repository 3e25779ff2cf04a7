# A crash after the sync of a directory gives every site an empty file that nobody saved
Status: fixed

**Found by** an independent test of the fixes. It breaks P52 and "The successor fares as a new file does", and is a regression of 8a6a84dc.
**How it showed.** A job removes its report, begins the next, and commits to an SQLite database in that folder, which syncs the directory. The node crashes.
Every site gets an empty report, which `status` calls unfinished. A new file beside it goes, as it should. The old report is still in the history.
**Cause.** `confirm_removals` in `crates/tree/src/local/replace.rs` sets `has_gone`, but leaves the hold's fate as `SetAside`. `set_aside_rewrite` then has no whole version, and seals a file that was only created.
**Remedy.** In `leave_unfinished`, drop a file whose predecessor has gone and whose hold has saved nothing, as when the sync comes before the open.
**Test.** `tests/defects/clients/crash-after-directory-sync-publishes-empty-file.sh`.
**Fix.** None has been tried. The change stays, since before it a crash undid a synced delete.
