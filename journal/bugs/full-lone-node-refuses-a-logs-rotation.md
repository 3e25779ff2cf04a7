# On a lone node's full disk, rotating an open log fails
Status: tried and failed

**Found by** an independent test of the fixes.
**How it showed.** It is [full-disk-refuses-a-logs-rotation](full-disk-refuses-a-logs-rotation.md) on a site of one node.
**Tried.** That fix lets the script's rotation to a vacated name through. Its last rename, onto a name that is taken, is still refused, on a site of any size.
It makes the same calls as a job that appends a report to its saved header and renames it over the last one. To allow it would let a part of a file replace a whole one.
Saving the lines in the disk's reserve instead would use up the room that a stopping node needs for its databases.
**Test.** `tests/defects/clients/full-lone-node-refuses-a-logs-rotation.sh`, which is expected to fail.
