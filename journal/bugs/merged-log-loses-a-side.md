# Merging a log's sides with `cat` lost one of them
Status: fixed

**How it showed.** At a site that had just appended, `cat "log (conflict"* >> log; rm "log (conflict"*` left that site's lines twice, and the other's only in the history.
**Cause.** `cat` has not read `log`, so its append [went to the site's own side](../appending-at-two-sites.md), which was the copy. That took the name, and the pattern then fitted the other side.
**Fix.** Opening any copy of a name for reading ends the node's run of appends to it. To ask only whether the appender has read its own side would miss a pipeline, and a third site's copy.
A read on another node is not noticed, and that lost the side just the same. So an append also goes to the side that has the name if it repeats a line from a copy's last 256 KiB, has that copy's last line inside a longer one, or is longer than 256 KiB.
**Test.** `tests/defects/wishes/merged-log-loses-a-side.sh` and `tests/defects/wishes/log-merged-across-nodes.sh`.
**Cost.** A program that only looks at the copy, such as a backup, may cause one more copy. So may each line that a log repeats.
**What is left.** Any other append, such as a heading of one's own before the merge or a running logger's line, still passes the name to its site's side. Who then deletes the copies by a pattern deletes the other side, which gets [a lasting record](../lasting-records.md). Leaving the name alone would hide each line from the site that has just appended it.
