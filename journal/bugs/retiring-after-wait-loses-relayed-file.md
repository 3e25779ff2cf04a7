# Retiring a site after `hawser wait` lost a file that it held for another
Status: fixed

**How it showed.** A vessel had the only copy of a lost vessel's file. `wait --site` returned at once, `retire` counted no missing file, and the file was given up. Found by a tester of the operator's tools.
**Cause.** Both went by who had saved a version, and not by who holds it.
**Fix.** The wait asks each named site which of the versions that the primary lacks have landed there, and waits until the primary has those.
`retire` also counts other sites' files that have not arrived.
**Test.** `tests/defects/fleet/retiring-after-wait-loses-relayed-file.sh` and `wait-skips-relayed-file-of-absent-site.sh` beside it failed before and pass now.
**Cost.** A new question between sites, so the format numbers are raised. While the primary lacks files of sites that were not named, the wait sends their ids
to each named site, at a round trip for every 4,096.
**Review.** By a tester, of the fix as it then was: The fix has a regression: `wait --site OFFICE` lasts until an absent vessel returns if the office holds a superseded save of it (wait-for-office-waits-for-absent-vessel).
