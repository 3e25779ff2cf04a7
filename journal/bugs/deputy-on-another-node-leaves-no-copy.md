# A stale editor left no copy if other processes took unusual steps of its save
Status: fixed

**How it showed.** In the review of [editor-that-runs-rm-leaves-no-copy](editor-that-runs-rm-leaves-no-copy.md). The unseen version was only in the history if `rm` ran on another node, if other processes renamed
the new file twice, or if the program only appended after `truncate`. Where another process writes the bytes, as `cp` does, [the documented limit](../../docs/semantics.md#versions-from-other-sites) applies.
**Cause.** A node knew only its own processes. A file counted as its maker's only under the name that it was made with. And an append has no basis, so it filled no name.
**Fix.** A node asks its neighbours who has read a name, before a process that knows nothing of it removes, empties or replaces another site's version there (`WhoHasRead`, `fs/src/deputies.rs`).
A file's maker is remembered by its inode number. A save to an empty file says what its program had read under that name (`Save::refills`), and so takes the place of a version that is held for it.
**Test.** `tests/defects/saves/deputy-on-another-node-leaves-no-copy.sh` and `distant-deputies-leave-no-copy.sh` failed before, and pass.
**Cost.** Such a delete or rename takes a round trip to each neighbour, and waits up to 2 s for one that has just fallen silent. It then goes ahead, and that node's programs get no copy: no call may depend on a minority.
A node remembers the makers of its last 65,536 new files, and after a restart only by their first names. The data format and the version of records were raised.
**Review.** By a tester, of the fix as it then was: Ran 27 ways of saving, three rounds each, on both builds; the fixed ways keep the unseen version. One regression (refilled-file-is-copied-every-time) and one gap (script-with-mktemp-leaves-no-copy). With a neighbour cut or just paused, four deletes took 1.6 to 2.6 s, against 0.3 to 0.6 s.
