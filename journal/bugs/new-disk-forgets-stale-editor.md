# After its node's disk was replaced, an editor overwrote a version that it had not seen
Status: fixed

**How it showed.** The audit wiped a node while an editor stayed open there. Its save left no copy.
**Cause.** What each process had read was kept in the data directory.
**Fix.** It is kept under `/run/hawser-editors`, by mount point, also with `serve --user`. Only a node that is not started as root still uses its data directory.
**Test.** `tests/defects/audited/new-disk-forgets-stale-editor.sh`, which failed before and passes now.
**Cost.** That file takes memory, some 100 bytes for each name that a running process has read.
