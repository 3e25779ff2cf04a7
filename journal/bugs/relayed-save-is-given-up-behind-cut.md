# A relayed save is given up behind a cut
Status: fixed

**How it showed.** Two offices had said that they lacked a lost vessel's save. A second vessel brought it to one of them, and was retired at the other, which was cut off and gave the save up. It shows in half of the runs. Found by a tester of the fixes.
**Cause.** Only the second vessel's silence had held that off, and the first office's retraction had not arrived.
**Not tried.** A retirement could void all earlier words that a version is lacked, so that each site must speak again.
**Fix.** No word deletes a version any more. The office that has the bytes goes on showing it, and the primary fetches it from there. See [missing versions](../missing-versions.md).
**Test.** `tests/defects/fleet/relayed-save-is-given-up-behind-cut.sh`.
