# A stale editor leaves no copy if another process removes the file for it
Status: open

**How it showed.** In the review of [slow-editor-of-reclaimed-version-leaves-no-copy](slow-editor-of-reclaimed-version-leaves-no-copy.md). A script read a file, and another site's version arrived. The script ran `rm`,
and some seconds later wrote the file anew itself. The version that it had not seen was in no file. Like any deleted file, it is then left to the history.
**Cause.** A version is held only if the process that removes it has read an earlier one (`remover` in `fs/src/editors.rs`), and `rm` has read none. By reading, it was so before that fix too.
[The documented limit](../../docs/semantics.md#versions-from-other-sites) does not cover it, since one process both reads and writes.
**Fix.** None has been tried. A process that has read nothing under a name could go by what its parent has read.
**Test.** `tests/defects/saves/editor-that-runs-rm-leaves-no-copy.sh`, which is expected to fail.
**Cost.** None.
