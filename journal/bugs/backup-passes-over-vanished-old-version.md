# A backup left out a vanished old version in silence
Status: fixed in part

**Found by** the developer of [remnants](../proof.md), who left it open.
**How it showed.** By reading only.
**Cause.** An old version whose top list has left no trace looks like one that the site never fetched.
**Fix.** If it was saved at this site, the site once had it. The backup says how many such versions are gone, and names the first. It still exits with 0: a site that was recovered from the others never gets them back, and each backup would fail for the whole retention. Another site's version that has vanished is still not told apart.
**Test.** `an_old_version_of_which_its_own_site_has_no_trace_is_named` in `crates/backup/tests/pruning.rs`.
**Cost.** None.
