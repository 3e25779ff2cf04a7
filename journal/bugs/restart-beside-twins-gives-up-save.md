# While a site runs twice, a restart of another site gives up a save that is under way
Status: open

**How it showed.** Found by a tester of the fixes. It is what the fix of [original-returns-beside-restored-backup](original-returns-beside-restored-backup.md) has left.
**Cause.** What is known of the two copies is only in the gateway's memory (`wan/src/twins.rs`), so a new gateway answers before any link is up.
**Fix.** None was tried. It could be kept in the site's rows.
**Test.** `tests/defects/recovery/restart-beside-twins-gives-up-save.sh`, which is expected to fail.
**Cost.** None.
