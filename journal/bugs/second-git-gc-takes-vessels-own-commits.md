# After a second `git gc` ashore, a vessel's repository has no commits until the second pack has arrived
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** A vessel pushes a commit to a bare repository in the tree. The office runs `git gc`, and the vessel should keep the loose objects while the pack crosses. The office pushes a commit and runs `git gc` again, which replaces that pack. The vessel's repository now loses every commit, its own too. `tar --remove-files` and then `gzip` make their calls in the same order.
**Cause.** That of [the first](git-gc-takes-vessels-own-commits.md). A fix that admitted only archives from before the delete let the files go with the first pack.
**Fix.** The files of an archive that has gone before it landed wait for whatever its own delete would wait for.
**Test.** `tests/defects/fleet/second-git-gc-takes-vessels-own-commits.sh`, and `packed_files_stay_until_their_archive_or_the_archive_of_that_has_landed`.
