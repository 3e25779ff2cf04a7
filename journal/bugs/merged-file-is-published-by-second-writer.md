# A second writer's close published half of a merged file
Status: fixed

**How it showed.** Found by a tester of the fixes. Two programs on one node had the file open under its two numbers.
**Cause.** That of [merged-files-fsync-stays-at-home](merged-files-fsync-stays-at-home.md): their two holds became one.
**Fix.** See there.
**Test.** `tests/defects/saves/merged-file-is-published-by-second-writer.sh` showed it before, and holds now.
**Cost.** None.
