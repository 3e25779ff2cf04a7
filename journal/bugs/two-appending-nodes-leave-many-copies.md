# Two nodes of a site that append quickly beside other sites leave many copies
Status: tried and failed

**How it showed.** Four nodes of three sites each appended 30 lines, up to 0.4 s apart, and left 12 copies. With one node at each site there were two, in all of twelve runs. No run lost a line.
**Cause.** In part: each node remembers [its own run of appends](../appending-at-two-sites.md), to one side. Once its neighbour has made a newer side, its next append is an ordinary one. Its new run begins after the sides parted, so the other side then looks rewritten.
**Tried.** Three runs each, on a loaded machine:

| Change | Copies |
|---|---|
| None | 10, 5, 9 |
| A run keeps its beginning when it moves to another side | 5, 9, 7 |
| A run counts for any side of that name | 13, 12, 12 |
| Both | 4, 4, 5 |

None was kept. Both together do not reach two, and a run would then outlive a rotation or a rewrite of the log, which weakens the guard against giving the name back to old lines.
**Test.** None: the count depends on timing.
