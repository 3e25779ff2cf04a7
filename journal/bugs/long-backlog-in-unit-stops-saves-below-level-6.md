# A long backlog in a unit stops saves below level 6
Status: fixed

**Found by** a tester of [landing once](../long-log.md), which brought it in. It was seen once, on an overloaded machine.
**How it showed.** At level 5, on a wide link, half of 60,561 entries were in a marked folder. 16,076 of them were shown in one command, and a local save took 6.8 s. Before, the longest took 0.8 s.
**Cause,** by reading. Small files waited for the end of the log, so no superseded version came, and the unit's whole backlog was one group. Below level 6 a group has no stages.
**Fix.** Small files wait for a long log only at level 6.
**Test.** None: the gate is in the puller's driver, which only a real fleet runs. Nobody has tried such a unit at level 6, where a stage's pins may wait behind the small files until its patience ends.
