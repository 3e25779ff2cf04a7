# A writer cannot be killed while a living program's mapping of its file waits for a silent node
Status: tried and failed

**How it showed.** It is what is left of [killed-reader-waits-behind-mapping](killed-reader-waits-behind-mapping.md). The writer ends once the program with the mapping has been killed too, or the node is back.
By reading, so does any other call but `open` that has the pages dropped: a truncation, a private `mmap`, a lock, or a `stat` that finds the file changed.
**Cause.** The kernel drops the pages that a write covers before it tells the node of the write, and waits for their locks where no signal reaches it.
**Fix.** That of the reader does not reach it, since there is no request to hold back. Only an answer to the mapping's read frees the page. The node has no bytes to give, and an error
ends in `SIGBUS` for a program that is rightly waiting (P6).
**Test.** `tests/defects/nodes/killed-writer-waits-behind-mapping.sh`, which is expected to fail.
**Cost.** None.
