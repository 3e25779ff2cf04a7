# After `git gc` ashore, a vessel's repository has no commits until the pack has arrived
Status: open

**Found by** an independent test of real programs.
**How it showed.** A vessel pushes a commit to a bare repository in the tree, and it is committed. The office runs `git gc`, which writes and syncs a pack, and only then deletes the loose objects. The deletes land aboard at once, and the pack only with its bytes. So the vessel's repository loses every commit, its own too: a state that the office never had. The link drops, and `git clone` and `git fsck` fail aboard until it is back. Git runs `gc` by itself after a push. `gzip`, `zip -m` and `svnadmin pack` make their calls in the same order.
**Cause,** by reading. crates/tree/src/shown/frozen.rs holds a delete back only for a file that is moved over it, or for its backup. All others take effect ahead of the bytes of files that the same site saved before them.
**Fix.** None has been tried.
**Test.** `tests/defects/programs/git-gc-takes-vessels-own-commits.sh`, which is expected to fail.
