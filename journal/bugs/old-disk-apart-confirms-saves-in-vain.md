# A disk from when the site had one node confirms saves while it is cut off, and they reach no tree
Status: fixed

**How it showed.** The first node of three was put back from such a snapshot, started without its network, and confirmed a save. When it met its neighbours
it stopped for good, and the site never got the save. In a like run it then refused to start even when cut off again, so its mount cannot be read either.
**Cause.** A sole voter that hears nobody cannot tell that its site has grown. `docs/site.md` warns of it, but P1 covers an old disk on a minority, and a cut.
It is a relative of [superseded-site-confirms-saves](superseded-site-confirms-saves.md), where the node goes on running.
**Fix.** When it meets them it unmounts the tree at once, and never deals with their site log again. But it stops only once it has
[delivered](superseded-site-confirms-saves.md) its saves, to them or to another site. Until then it starts, has the `superseded` alarm, and answers `hawser site rescue`.
**Test.** `tests/defects/recovery/old-disk-apart-confirms-saves-in-vain.sh` showed it before, and holds now. `an_old_disk_of_the_primary_delivers_its_saves_to_its_neighbours_and_then_stops`.
Two tests of the site log expected that node to stop and never open again, which was the bug. They now expect it to be marked for good, and to mix nothing.
**Cost.** As for that bug. The mark `log/outdated` now lists addresses.
**Review.** Run: the old disk was the primary's, had conflicts, a large file and an open one, and was killed as it met its neighbours. Those arrived. An open database did not:
see [old-disk-never-delivers-open-database](old-disk-never-delivers-open-database.md). If the neighbour that it dialled had no majority, it [waited there](delivery-waits-at-site-without-majority.md).
