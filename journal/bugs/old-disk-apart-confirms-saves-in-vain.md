# A disk from when the site had one node confirms saves while it is cut off, and they reach no tree
Status: open

**How it showed.** The first node of three was put back from such a snapshot, started without its network, and confirmed a save. When it met its neighbours
it stopped for good, and the site never got the save. In a like run it then refused to start even when cut off again, so its mount cannot be read either.
**Cause.** A sole voter that hears nobody cannot tell that its site has grown. `docs/site.md` warns of it, but P1 covers an old disk on a minority, and a cut.
It is a relative of [superseded-site-confirms-saves](superseded-site-confirms-saves.md), where the node goes on running.
**Fix.** None was tried. The stopped node keeps its files, so they could be handed to the site, or offered for a rescue.
**Test.** `tests/defects/recovery/old-disk-apart-confirms-saves-in-vain.sh`, which is expected to fail, and did in three runs of three.
**Cost.** None.
