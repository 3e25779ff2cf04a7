# An edit that has followed a script's rename could still be deleted without a copy
Status: fixed

**How it showed.** In the review of [next-editor-replaces-edit-in-backup](next-editor-replaces-edit-in-backup.md). The edit was only in the history if a directory had taken its old name, or once `logrotate` had aged it out.
**Cause.** By reading. Only a file counted as having the old name. And a file that is renamed, and whose name is filled at once, goes on as another object, which has no trail.
**Fix.** A directory counts too. A call that fills a name also looks at the files that have just left it, and one that loses its trail gets its copy then (`strays_at_risk`, `tree/src/local/astray.rs`).
**Test.** `tests/defects/saves/strayed-edit-loses-its-trail.sh` failed before in both ways, and passes.
**Cost.** One more lookup for each create and rename.
