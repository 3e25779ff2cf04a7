# After `git gc` ashore, a vessel's repository has no commits until the pack has arrived
Status: fixed

**Found by** an independent test of real programs.
**How it showed.** A vessel pushes a commit to a bare repository in the tree, and it is committed. The office runs `git gc`, which writes and syncs a pack, and only then deletes the loose objects. The deletes land aboard at once, and the pack only with its bytes. So the vessel's repository loses every commit, its own too: a state that the office never had. The link drops, and `git clone` and `git fsck` fail aboard until it is back. Git runs `gc` by itself after a push. `gzip`, `zip -m` and `svnadmin pack` make their calls in the same order.
**Cause.** A delete waited only for a file of a similar name. Removing a directory also sealed the deletes in it ahead of the pack, which was still a draft.
**Fix.** A delete waits for the archives that the same user saved in the ten minutes before it (`tree/src/shown/archives.rs`), and those reach the log first. An archive is known by its name. To wait for all that the user had saved would keep unrelated deletes back.
**Test.** `tests/defects/programs/git-gc-takes-vessels-own-commits.sh`, and `all_that_was_packed_stays_until_every_part_of_the_archive_has_landed`.
**Cost.** That user's unrelated deletes show late too. At most 16,384 files wait for one archive.
