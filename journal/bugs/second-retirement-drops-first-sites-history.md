# A second retirement dropped the history that the first had relied on
Status: fixed

**Found by** trying variants of [K17](retiring-drops-version-that-site-only-fetched.md).
**How it showed.** Skarv was retired while away, since Oslo had its deleted survey. Oslo was then retired while away, with no refusal, and the survey was gone.
**Cause.** What retired sites had saved counted only against a former primary.
**Fix.** The primary is the one to keep such versions. One that it lacks counts as lost, against any absent site.
**Cost.** After a retirement that has lost history, absent sites are retired only with `--lose-history`, until those versions are forgotten.
**Test.** `tests/defects/members/second-retirement-drops-first-sites-history.sh`.
