# `sendfile` can miss another node's save while its own node keeps saving that file
Status: open

**How it showed.** An independent review saw it for 49 of 200 saves, and for 1 of 200 after a first fix.
**Cause.** At first the other node did not wait for the pages to be dropped if the file was busy. What is left has not been traced. Either that wait runs out after 0.2 s, or a write that ends meanwhile makes the kernel discard the answer that was to drop them.
**Fix.** A save now waits whenever the kernel has pages of the file. A second lookup, if a write has ended during the first, has not been tried.
**Test.** `tests/defects/nodes/busy-node-sends-old-version.sh`, which is expected to fail, though not every time.
**Cost.** None.
