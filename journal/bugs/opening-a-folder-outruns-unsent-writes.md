# Opening a folder showed bytes that were written over through a mapping, or on another node
Status: fixed

**How it showed.** An independent review of [opening-a-folder-outruns-the-rewrite](opening-a-folder-outruns-the-rewrite.md). Other sites showed the last
saved version in the open folder until the file was saved.
**Cause.** The node that opened the folder saved and concealed only the writes that it had. Those in a mapping were still the kernel's, and those on
another node were that node's.
**Fix.** Before a file or directory is opened up, or moved from behind a barrier, every node that is up has its kernel write the mappings there back, and saves what has been
written over (`fs/src/opening_up.rs`).
**Test.** `tests/defects/access/opening-a-folder-outruns-unsent-writes.sh` failed before and passes now.
**Cost.** Such a call takes a round trip to the other nodes, and their saves' time. It waits 2 s for a node that has just fallen silent, and 5 s at most. One new message.
**What was left.** [opening-a-folder-outruns-silent-node](opening-a-folder-outruns-silent-node.md), since fixed.
**Review.** Run on three nodes with six kinds of unsaved change on other nodes (a mapping with no descriptor, a write, a punched hole, a truncation, `O_APPEND | O_TRUNC`, `sendfile`), two levels down,
against six ways of opening up (`chmod`, `setfacl`, `chown`, a move, an exchange, the files' own modes). Another user read no old bytes at either site.
