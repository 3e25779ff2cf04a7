# `hawser wait` at a restored site returned while it showed the backup's tree
Status: fixed

**How it showed.** A site was restored with its link up. The wait exited with 0 before the entries that the site had forgotten were back. Found by a tester of the operator's tools.
**Cause.** A site's mark named only its own entries, so no mark covered those of an author that had forgotten them, or had been retired.
**Fix.** A mark names all entries that the site holds.
**Test.** `tests/defects/fleet/restored-site-waits-for-nothing.sh` failed before and passes now.
**Cost.** `wait --site` also waits for the other sites' entries that the named site holds. A mark takes some bytes for each leader that the whole fleet has had,
so the bound on its message is doubled, to 1 MiB: room for at least 50,000.
**Review.** By a tester, of the fix as it then was: Read the fix and ran its test, which holds. No variants were run.
