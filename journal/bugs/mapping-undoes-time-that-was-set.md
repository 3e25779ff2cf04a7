# A time that is set while a file is mapped for writing is lost
Status: fixed

**Found by** an independent test of failures that other systems have had.
**How it showed.** An unpacker filled a file through a shared mapping, dated it with `futimens`, and unmapped it. The file had today's date.
**Cause.** The kernel sent the pages only after the time, and the node took them for new writes.
**Fix.** Before it sets a modification time, the node has the kernel write the file's mapped pages back.
**Test.** `tests/defects/public/mapping-undoes-time-that-was-set.sh`.
**Cost.** Setting the time of a file that may be mapped for writing drops its cached pages.
