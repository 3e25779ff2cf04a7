# A mirror opened a folder before it had removed the secrets
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** During a pass, another user read a file that the source had deleted before opening its folder.

**Cause.** Rights were brought over from the top down, and removals last.

**Fix.** `import/src/mirror/opening.rs`. A directory admits more people only at the end of a pass, and not if anything remembered in it was left out. What moves from behind a barrier is closed in the same step, and opened once it is up to date. The memory has the rights of the meantime, so the next pass finishes an interrupted one.

**Test.** `tests/defects/commands/mirror-opens-folder-before-removing-its-secrets.sh`, and `mirror-moves-secrets-into-the-open.sh`.

**Cost.** A directory whose new rights both admit and shut out people is closed to all but its owner, or root, until the pass ends. One that is moved into the open, and has also been given other rights in the tree, stays closed and is listed.
