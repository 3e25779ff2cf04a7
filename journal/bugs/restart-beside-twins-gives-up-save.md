# While a site runs twice, a restart of another site gives up a save that is under way
Status: fixed

**How it showed.** Found by a tester of the fixes. It is what the fix of [original-returns-beside-restored-backup](original-returns-beside-restored-backup.md) has left.
**Cause.** What is known of the two copies is only in the gateway's memory (`wan/src/twins.rs`), so a new gateway answers before any link is up.
**Not tried.** It could be kept in the site's rows.
**Fix.** Nothing gives a save up any more. A new gateway also leaves alone for 40 s the doubts that it finds waiting, so that a second copy can show itself, and the save is not even called missing. Five seconds from the first link were too few on a loaded machine. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/recovery/restart-beside-twins-gives-up-save.sh`.
**Cost.** None.
