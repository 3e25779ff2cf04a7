# A rescue left out a save that only a lost primary had received
Status: fixed

**How it showed.** A vessel's save was committed, the primary was lost, and its successor retired the vessel. `site rescue` there wrote an empty archive, and status called the file safe. Found by a tester of the operator's tools.
**Cause.** A site other than the primary took all its commits for safe. A retired site is sent no entries, so it never learns what the new primary lacks.
**Fix.** A site that is refused as retired under a later primary calls nothing committed, and lists all that its log still has. Any other retired site, and a rescue
with no link to the primary, lists what was committed since the oldest acknowledgement of the sites other than the primary.
**Test.** `tests/defects/fleet/rescue-skips-what-the-lost-primary-had.sh` and `rescue-without-link-skips-committed-file.sh` beside it failed before and pass now.
**Cost.** Such an archive has files that the fleet has too: usually a day of the fleet's changes, and up to the whole retention if a site is away or there are only two.
**Review.** By a tester, of the fix as it then was: Read the fix and ran its test, which holds. No variants were run.
