# With `serve --user`, a crash published the file that a shell had emptied
Status: fixed

**How it showed.** An independent review killed such a node during `sleep 100 > drawing`, and the drawing was empty.
**Cause.** The node asks `/proc` whether the shell still has the file open, may not look, and took that for a no.
**Fix.** Not knowing counts as still open.
**Test.** `tests/defects/saves/unprivileged-node-publishes-truncation.sh`, which failed before and passes now.
**Cost.** On such a node, a crash in the moment between the close of `: > file` and its release brings the old bytes back.
**Review.** The independent review that found it played its own story again, which now holds. Files that were emptied on purpose just before a kill stayed empty.
