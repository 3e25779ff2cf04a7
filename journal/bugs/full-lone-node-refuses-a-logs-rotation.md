# On a lone node's full disk, rotating an open log fails
Status: tried and failed

**Found by** an independent test of the fixes.
**How it showed.** It is [full-disk-refuses-a-logs-rotation](full-disk-refuses-a-logs-rotation.md) on a site of one node.
**What is left.** Its last step moves the log over another file. A report that is appended to its header makes the same calls, and must replace nothing. The rename could keep that file as a conflict copy.
**Test.** `tests/defects/clients/full-lone-node-refuses-a-logs-rotation.sh`, which is expected to fail.
