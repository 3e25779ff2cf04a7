# `fetch` of an old revision succeeds without fetching the new one
Status: fixed

**Found by** an independent test of the core.
**How it showed.** Bergen saves rev-b/hull.dwg and removes rev-a/. Aboard, the status of rev-a/hull.dwg says that "a newer version is on its way". `hawser fetch` of it exits 0 at once, and fetches nothing, so the crew takes the old drawing for the newest. The status of rev-a/ says that "nothing is known to be on its way".
**Cause,** by reading. From reading the code. View::frozen leaves out the files that are kept_for_revisions (crates/tree/src/shown/revisions.rs), since "to wait for the revisions is to wait for them". That is so for the whole tree, but not for a path that the revision is not under.
**Fix.** `fetch` also takes the versions for whose sake a file under its path is kept. A folder's status counts a kept file whose revision is coming elsewhere.
**Test.** `tests/defects/core/fetch-passes-over-old-revision.sh`.
**Cost.** Both read the list of kept files.
