# A program can be started while another node has its file open for writing
Status: fixed

**How it showed.** Found by its developer, by reading, as the rest of [running-program-is-overwritten-from-another-node](running-program-is-overwritten-from-another-node.md). The script then showed it: the writer's save crashes the program.
**Cause.** A node does not tell the others that it has a file open for writing.
**Fix.** The node that starts a program [asks the others](../excluding-nodes.md), so writers pay nothing.
**Test.** `tests/defects/saves/program-starts-beside-writer-on-another-node.sh` failed before, and passes.
**Cost.** One question to each neighbour at each start.
