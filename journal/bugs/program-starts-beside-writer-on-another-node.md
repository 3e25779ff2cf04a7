# A program can be started while another node has its file open for writing
Status: open

**How it showed.** Found by its developer, by reading, as the rest of [running-program-is-overwritten-from-another-node](running-program-is-overwritten-from-another-node.md). The script then showed it: the writer's save crashes the program.
**Cause.** A node does not tell the others that it has a file open for writing.
**Fix.** None has been tried. Telling them would cost each such `open` a round of the site log.
**Test.** `tests/defects/saves/program-starts-beside-writer-on-another-node.sh`, which is expected to fail.
**Cost.** None.
