# An absent site could not be retired because of versions that it never had
Status: fixed

**Found by** an independent test of fixes to the history.
**How it showed.** A vessel runs `wait` and is switched off. Afterwards the office saves and deletes files until its disk gives some up. The vessel cannot have them, yet its retirement is refused. In the control the files are small.
**Cause.** crates/wan/src/fetch/history.rs, `has_sole_history`, does not ask whether the absent site ever heard of the version.
**Fix.** The fix for [versions that a site only fetched](retiring-drops-version-that-site-only-fetched.md) is undone.
**Test.** `tests/defects/members/retiring-is-refused-for-versions-site-never-had.sh`, and `retiring-is-refused-for-what-third-site-gave-up.sh` beside it.
**Cost.** That bug was open again, until a second fix left out what a full disk has given up.
