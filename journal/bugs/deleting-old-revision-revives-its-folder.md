# Deleting an old revision while the new one is on its way brings its folder back
Status: fixed

**Found by** an independent test of the core.
**How it showed.** Bergen saves rev-b/hull.dwg and removes rev-a/. The vessel keeps showing rev-a/hull.dwg until the new bytes come, and somebody aboard deletes it too. The empty rev-a/ is now back at every site for good, with a `directory-kept` conflict. The same two deletes across a cut leave nothing, as the control shows.
**Cause.** Any call in a removed directory revived it, so that it would not vanish under the caller.
**Fix.** If the directory is shown only for files that wait for their revisions, taking a name out of it makes it wait too, at this site alone (`let_folder_wait`).
**Test.** `tests/defects/core/deleting-old-revision-revives-its-folder.sh`, and `deleting_it_here_too_leaves_its_folders_in_sight_for_now_and_revives_none`.
**Cost.** The empty folder is shown until the revision has landed, or until it is removed here.
