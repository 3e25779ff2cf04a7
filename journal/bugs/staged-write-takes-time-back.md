# Staged write takes time back
Status: open

**Found by** a tester, at a7fbd9a3. [Its rank](../bugs-at-a7fbd9a3.md#the-order) has not been reached.
**How it showed.** A logger on one node writes a line, and keeps its log open. Two seconds later a program on another node appends a line, and a backup job notes the time. Another two seconds later the logger closes the log, which saves its line. No fault.
**Harm.** The log grows, and its modification time goes back, to before the other node's save. `find -newer`, `make` and `rsync --update` take it for older than the copy that lacks the line. A `touch` on the other node is undone in the same way.
**Cause, by reading.** A save always gives the file the time of its own last write (crates/fs/src/open/save.rs:347), whatever the site has been told since.
**Test.** `tests/defects/handles/staged-write-takes-time-back.sh`, which is expected to fail.
