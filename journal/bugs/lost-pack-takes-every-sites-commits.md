# A lost pack takes every site's commits
Status: fixed

**Found by** a tester.
**How it showed.** A vessel ran `git gc` and lost its disk before the pack had left. As soon as the pack was called missing, the loose objects went at every site.
**Cause.** A missing version counts as being there, which admits the deletes that waited for it. Only files of the same name were brought back.
**Fix.** Before it calls a version missing, the primary reinstates the files whose deletes are stuck behind it. See [the decision](../versions-stay-alive.md).
**Test.** `tests/defects/between-sites/lost-pack-takes-every-sites-commits.sh`, and the simulator's `absence` tests.
**Cost.** A file that was deleted on purpose, later in the same unit, comes back too. Each has a record.
