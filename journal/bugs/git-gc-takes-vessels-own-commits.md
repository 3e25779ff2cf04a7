# After `git gc` ashore, a vessel's repository has no commits until the pack has arrived
Status: fixed

**Found by** an independent test of real programs.
**How it showed.** A vessel pushes a commit to a bare repository in the tree, and it is committed. The office runs `git gc`, which writes and syncs a pack, and only then deletes the loose objects. The deletes land aboard at once, and the pack only with its bytes. So the vessel's repository loses every commit, its own too: a state that the office never had. The link drops, and `git clone` and `git fsck` fail aboard until it is back. Git runs `gc` by itself after a push. `gzip`, `zip -m` and `svnadmin pack` make their calls in the same order.
**Cause.** A delete waited only for a file that is moved over it, its backup or its revision. All others took effect ahead of the bytes of files that the same user had saved before them.
**Fix.** A delete waits for the archives, known by their names, that its user had saved in the ten minutes before it (`tree/src/shown/revisions/archives.rs`). Those are logged first, since removing a directory seals its deletes ahead of a pack that is still a draft.
**Wrong at first.** fddd5a9b did that much, and was undone. Deletes also waited for another site's version of the archive (`absent-vessels-zip-hides-offices-deletes`), and deleted private names could be listed once their folder was opened up. Either now ends the wait.
**Test.** `tests/defects/programs/git-gc-takes-vessels-own-commits.sh`, `tools/sim/tests/all/revisions.rs`, and the simulator's seeds from 2^53 on.
**Cost.** A user's unrelated deletes show late at a site that lacks their archive. An archive under another kind of name is not waited for.
