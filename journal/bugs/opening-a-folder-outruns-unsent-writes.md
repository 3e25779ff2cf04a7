# Opening a folder shows bytes that were written over through a mapping, or on another node
Status: open

**How it showed.** An independent review of [opening-a-folder-outruns-the-rewrite](opening-a-folder-outruns-the-rewrite.md). Other sites show the last
saved version in the open folder until the file is saved.
**Cause.** The node that opens the folder saves and conceals only the writes that it has. Those in a mapping are still the kernel's, and those on
another node are that node's.
**Fix.** Not tried. The call would have to wait until every node had had its kernel write back and had saved, or conceal every file beneath the folder
that any node has open for writing, which the site does not record.
**Test.** `tests/defects/access/opening-a-folder-outruns-unsent-writes.sh` is expected to fail.
**Cost.** None.
