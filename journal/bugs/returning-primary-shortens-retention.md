# A returning primary shortened the retention
Status: fixed

**Found by** an independent test of the operator's tools.

**How it showed.** Its older setting replaced the new primary's year, and the history was dropped.

**Cause.** The last `Retain` in the commit order held, and that of a replaced primary is committed late.

**Fix.** The retention is worked out from the charter, in one place for commits and for an adopted state. A setting whose author is not the primary at that point of the order cannot shorten another. Going by Lamport times, as quotas do, would not do: a busy site that is cut off has the greater ones.

**Test.** `tests/defects/commands/returning-primary-shortens-retention.sh`.

**Cost.** A returning primary may lengthen a period that its successor has shortened. A node of an earlier release still goes by the last commit, which matters only if it is the primary.
