# A wrong disk with `lost+found` emptied the mirrored tree
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** The pass removed every file, and exited 0.

**Cause.** One remembered name at the top, of any kind, made another directory pass for the source.

**Fix.** It must also have one of the remembered files, at any depth.

**Test.** `tests/defects/commands/mirror-empties-tree-for-disk-with-lost-and-found.sh`.

**Cost.** A source that has moved to another disk, and has no file left at its old path, is refused.
