# A node that has outlived its majority raises `damaged-history`
Status: open

**How it showed.** Once in 14 runs of [the checker's](../promise-checker.md#the-last-check) short seed 3, which broke `NoFalseAlarm`. Nobody had damaged that node's disk, though it had been full. No read failed, and no save was lost.
The node had fallen behind, its two neighbours were lost, and it was recovered alone. Seven seconds later, as the first new node began to serve, it logged one damaged blob. The alarm was still raised half a minute later.
**Cause.** Not traced. Probably `note_losses` found a version whose bytes only the lost nodes had. Then the loss is true, but the alarm blames the wrong disk. Real damage to a pack has not been ruled out.
**Test.** None.
