# A stale editor leaves no copy if other processes take unusual steps of its save
Status: open

**How it showed.** In the review of [editor-that-runs-rm-leaves-no-copy](editor-that-runs-rm-leaves-no-copy.md). The unseen version is only in the history if `rm` runs on another node, if other processes rename
the new file twice, or if the program only appends after `truncate`. Where another process writes the bytes, as `cp` does, [the documented limit](../../docs/semantics.md#versions-from-other-sites) applies.
**Cause.** By reading. A node knows only its own processes. A file counts as its maker's only under the name that it was made with. And an append has no basis, so it fills no name.
**Fix.** The fix for that bug was the attempt, and covers the usual ways. Nothing further has been tried for these three.
**Test.** `tests/defects/saves/deputy-on-another-node-leaves-no-copy.sh`, which is expected to fail.
**Cost.** None.
