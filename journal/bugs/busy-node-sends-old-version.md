# `sendfile` can miss another node's save while its own node keeps saving that file
Status: fixed

**How it showed.** An independent review saw it for 49 of 200 saves, and for 1 of 200 after a first fix.
**Cause.** From reading the code and the kernel's, there were three ways. A write that ended during the node's lookup made the kernel discard the answer that was to drop the pages.
The other node's wait ran out after 0.2 s. And a file that was opened again counted as having no pages, though the kernel had kept them.
**Fix.** A refresh stamps its answer, and repeats it until the kernel shows that stamp. Writes to the file wait meanwhile. Each `stat` and lookup of the file waits for the refresh,
and so does `sendfile`, at [the gate](paused-node-sends-old-version.md). The node remembers which closed files have pages.
**Test.** `tests/defects/nodes/busy-node-sends-old-version.sh`, which failed now and then before, and passes now.
**Cost.** A `stat` or write of an open file that another node has just saved waits for one lookup.
