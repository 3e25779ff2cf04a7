# A save that is partly damaged at the primary holds up other sites' waits
Status: fixed

**How it showed.** Found by the tester of [missing versions](../missing-versions.md). It shows at 7106f08 too.
**Cause.** The primary took back `Stored` only by `Lose`, which also stops showing the version. `report_missing` does that only if the root blob has gone.
**Fix.** `Lose` would hide the sound part of the file, and "a bad chunk costs only its own part". So `Disown` logs the same operations and leaves the version landed.
Any other site could already show a version that is missing. When the damage is repaired the version lands again, which says `Stored`.
We first stored no mark, and the primary announced the version again at once, three entries a second. Hence `Landed::is_disowned`.
**Test.** `tests/defects/bytes/damaged-save-at-primary-blocks-waits.sh`, and `damaged-save-at-primary-heals.sh` for the stand-in, the record and its end.
