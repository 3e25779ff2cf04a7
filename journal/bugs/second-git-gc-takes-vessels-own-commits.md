# After a second `git gc` ashore, a vessel's repository has no commits until the second pack has arrived
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A vessel pushes a commit to a bare repository in the tree. The office runs `git gc`, and the vessel should keep the loose objects while the pack crosses. The office pushes a commit and runs `git gc` again, which replaces that pack. The vessel's repository now loses every commit, its own too. `tar --remove-files` and then `gzip` make their calls in the same order.
**Cause.** No delete waits for an archive (git-gc-takes-vessels-own-commits), so this stops at its first look. A fix that admitted only archives from before the delete failed the second.
**Fix.** ef26e303 had the files of an archive that went before it landed wait for the next archive. It was undone, since [unrelated deletes waited too](git-gc-takes-vessels-own-commits.md).
**Ended** by [holding entries](../arrivals.md). A git directory is a unit, so the delete of the first pack follows the entry of the second.
**Test.** `tests/defects/fleet/second-git-gc-takes-vessels-own-commits.sh`.
