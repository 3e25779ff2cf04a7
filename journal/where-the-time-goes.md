# Where the time goes in a long catch-up

## The question

Every figure for a long log comes from one machine, where six nodes share the processors and a disk. There the vessel's three nodes fill the cores, so nobody can say
what a vessel would wait for if each node had a machine of its own, with a tree too large for its caches: its leader's processors, its one executing thread, its followers, its disk or the link.

Six machines of eight cores are the fewest that can say: three nodes a site, and two sites.
