# A `chmod` misses the marked file that the last release has made
Status: fixed

**Found by** a tester, on a fleet of 0.3.0 that was being upgraded.
**How it showed.** A job's file shows under a marked name too, which 0.3.0 has made with that file's rights. An upgraded node then leads the site. The owner makes the file private, and everybody can still read the marked one. This is a regression.
**Cause.** A new marked file is its owner's alone, so `set_attrs_of_share` was removed from `tree/src/local/unfinished.rs`. Nothing narrows an older one.
**Fix.** A change of the file's rights makes such a marked file its owner's alone (`close_share`). It costs one look at the hold for each such change.
**Test.** `tests/defects/runbooks/chmod-misses-marked-file-of-last-release.sh`.
