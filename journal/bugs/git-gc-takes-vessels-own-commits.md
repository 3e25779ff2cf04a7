# After `git gc` ashore, a vessel's repository has no commits until the pack has arrived
Status: fixed

**Found by** an independent test of real programs.
**How it showed.** A vessel pushes a commit to a bare repository in the tree, and it is committed. The office runs `git gc`, which writes and syncs a pack, and only then deletes the loose objects. The deletes land aboard at once, and the pack only with its bytes. So the vessel's repository loses every commit, its own too: a state that the office never had. The link drops, and `git clone` and `git fsck` fail aboard until it is back. Git runs `gc` by itself after a push. `gzip`, `zip -m` and `svnadmin pack` make their calls in the same order.
**Cause,** by reading. crates/tree/src/shown/frozen.rs holds a delete back only for a file that is moved over it, or for its backup. All others take effect ahead of the bytes of files that the same site saved before them.
**Fix.** fddd5a9b had a delete wait for the archives, known by their names, that the same user had saved in the ten minutes before it. It also logged those first, since removing a directory seals its deletes ahead of a pack that is still a draft. It was undone for two reasons. Deletes also waited for another site's version of such an archive (`absent-vessels-zip-hides-offices-deletes`). And a listing does not ask who could reach a kept file, so up to 16,384 deleted private names could be read once their folder was opened up. A test saw that once, and the code bears it out. It also missed `second-git-gc-takes-vessels-own-commits`.
**Second attempt.** ef26e303 also ended the wait if somebody else saved the archive or the folder was opened up, and passed it on to an archive's archive. It was undone too. A name does not say what went into an archive, so unrelated deletes waited, and later saves overtook them:
[a git branch lost a commit](archive-keeps-stale-git-branch.md), [a removed folder mixed with its successor](archive-mixes-removed-folder-into-its-successor.md), and [a database stayed without its log](packed-database-stays-without-its-log.md). A third must know which files were packed.
**Ended** by [holding entries](../arrivals.md). A git directory is a unit, so the deletes follow the entry of the pack.
**Test.** `tests/defects/programs/git-gc-takes-vessels-own-commits.sh`.
