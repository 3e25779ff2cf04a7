# A save that is partly damaged at the primary holds up other sites' waits
Status: open

**How it showed.** Found by the tester of [missing versions](../missing-versions.md). It shows at 7106f08 too.
**Cause.** The primary takes back `Stored` only by `Lose`, which also stops showing the version. `report_missing` does that only if the root blob has gone.
**Not tried.** `Lose` for a damaged version would hide the sound part of the file, and "a bad chunk costs only its own part". The primary needs a state that other sites have:
it shows a version, and does not vouch for it. `correction`, `fallbacks_after`, `unannounced` and `correct_gathered` all take a version that has landed there for stored.
**Test.** `tests/defects/bytes/damaged-save-at-primary-blocks-waits.sh`, which is expected to fail.
