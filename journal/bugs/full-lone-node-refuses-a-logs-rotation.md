# On a lone node's full disk, rotating an open log fails
Status: tried and failed

**Found by** an independent test of the fixes.
**How it showed.** It is [full-disk-refuses-a-logs-rotation](full-disk-refuses-a-logs-rotation.md) on a site of one node.
**Test.** `tests/defects/clients/full-lone-node-refuses-a-logs-rotation.sh`, which is expected to fail.
