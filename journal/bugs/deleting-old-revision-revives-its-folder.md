# Deleting an old revision while the new one is on its way brings its folder back
Status: open

**Found by** an independent test of the core.
**How it showed.** Bergen saves rev-b/hull.dwg and removes rev-a/. The vessel keeps showing rev-a/hull.dwg until the new bytes come, and somebody aboard deletes it too. The empty rev-a/ is now back at every site for good, with a `directory-kept` conflict. The same two deletes across a cut leave nothing, as the control shows.
**Cause,** by reading. Not traced. rev-a/ is shown only for the file that crates/tree/src/shown/revisions.rs keeps, and a call that takes the last name out of a removed directory seems to revive that, whether or not it only_awaits_revisions.
**Fix.** None has been tried.
**Test.** `tests/defects/core/deleting-old-revision-revives-its-folder.sh`, which is expected to fail.
