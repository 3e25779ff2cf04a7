# At level 5, a copied log is written into another site's database
Status: fixed

**Found by** a tester, on a fleet of 0.3.0 that was being upgraded.
**How it showed.** A cut-off vessel copies a database in with its log, while the office commits to it. The next query writes the vessel's log into the office's version, whose row is then in no file. This is a regression.
**Cause.** `notes_to_make` in `tree/src/shown/companion.rs` makes the old kind of note at level 4 exactly, and the new kind from level 6. So a log that is copied in at level 5 gets none, and raising the level does not give it one.
**Fix.** Levels 4 and 5 make the old kind of note. The fault came from moving the new kind from level 5 to 6 by its constant alone.
**Test.** `tests/defects/runbooks/upgraded-site-writes-copied-log-into-anothers-database.sh`.
