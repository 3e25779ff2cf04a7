# The replay benchmark ended with trees that differ, and inode numbers used twice
Status: fixed

**Who found it.** A tester, who was measuring a long log with `hawser-bench replay --nodes 3`. The fault is the benchmark's.
**Cause.** It wrote its operations straight on the rows of three stopped nodes. Nodes that stop together have seldom applied the same part of their site's log. The rest is applied at the next start,
and an outcome holds whole rows, among them the header with the digest and the last inode number. So the header went back to before the benchmark's work.
**Proof.** A probe made files in a site, stopped it, noted where each node's applied log ended, started it, and compared the inode numbers of ten new files with the old ones. The product was the same in all 40 runs.

| 100 of the files were made | Nodes | Runs with numbers used twice |
|---|---|---|
| On the stopped nodes' rows | 3 | **6 of 10** |
| The same, after 4 s of rest | 3 | **4 of 10** |
| On the stopped node's rows | 1 | 0 of 10 |
| Through the mount, just before the stop | 3 | 0 of 10 |

In the last row, too, the nodes stopped at different entries. That does no harm unless somebody writes behind the log's back, which no user can.
**Fix.** The benchmark [already](../voyage.md#the-trees-differ) wrote to a site's only node, and added the others afterwards. That passed 8 runs of 8, but it compared only one node of each site, and it has a second hole.
While a site log has at most 500 entries, a new node is sent that log and no snapshot, and so lacks the benchmark's rows. The first trial of `tools/bench/machines/long-log` met that, and the product raised `nodes-differ`.
`replay` escaped it in three runs of three. Both now lengthen the site log first.
**Test.** Both compare every node's digest before link-up and at the end. `long-log` also compares every name and byte with a model. The product pays nothing.
