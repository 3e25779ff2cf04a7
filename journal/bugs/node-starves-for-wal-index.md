# A node could starve for a database's index
Status: fixed

**How it showed.** `databases::programs_on_two_nodes_take_turns_at_a_database_with_a_log` failed with `locking protocol` in five runs of ten on a loaded machine, once the kernel's caches had been taken away.
**Cause.** Only one node can have the index. SQLite tries for ten seconds at growing intervals, so a node whose programs came back at once could keep it for all that time. Slower calls made that likely.
**Fix.** The nodes take the index in the order in which their programs locked the database. And a save no longer waits for other kernels to hear of a database's new size, unless they have pages of it.
**Test.** That test, which then passed 28 times running under the same load.
**Cost.** If the first in line never asks for the index, the others wait 0.6 s for it.
