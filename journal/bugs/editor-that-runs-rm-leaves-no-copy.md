# A stale editor leaves no copy if another process removes the file for it
Status: fixed

**How it showed.** In the review of [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md). A script read a file, and another site's version arrived. The script ran `rm`,
and some seconds later wrote the file anew itself. The version that it had not seen was in no file. Like any deleted file, it is then left to the history.
**Cause.** A version was held only if the process that removed it had read an earlier one (`remover` in `fs/src/editors.rs`), and `rm` has read none. By reading, it was so before that fix too.
[The documented limit](../../docs/semantics.md#versions-from-other-sites) did not cover it, since one process both reads and writes.
**Fix.** A removal counts for every process on the node that has read another version under that name (`fs/src/deputies.rs`). The version is held until such a process ends, if it started the one that removes,
and for ten minutes at most if it only has the same user, and the remover works for nobody who knows the file. Emptying a file unread counts like removing it. A file that is renamed into place is the save of the process that made it, if that started the one that renames.
**Test.** `tests/defects/saves/editor-that-runs-rm-leaves-no-copy.sh` and `editor-with-deputies-leaves-no-copy.sh` failed before, and pass.
**A side effect, mended.** At first a version that one editor had read and replaced came back as a copy when another, stale, saved on the same node. The second script has that too.
**Cost.** A delete or a rename looks through the node's table of processes, reads `/proc` if another has the name, and takes a second round of the site log if that has missed a version.
A shell that has itself read or written a file keeps the bytes of another site's later version, once it has deleted that, until it ends or fills the name. A delete on another node still counts as somebody else's.
**Review.** Run with a stale shell and 27 ways to have others take a step. `rm`, `find`, `xargs`, `gzip`, `mv -b`, `install` and `rm -r` left the copy, and `truncate` did once it had been mended. The version is only in the history if another process writes
the bytes (`cp`, `shred`, `mv` from another file system, `sed >t; mv t f`), if the new file is renamed twice, if the shell only appends after `truncate`, or if `rm` runs on another node. Of ten ordinary sequences, one made a needless copy: the shell reads the file under the name that it has moved it to.
