# Two programs at one site make a conflict copy, though no other site has changed the file meanwhile
Status: open

**How it showed.** In kept histories of the simulator with a few steps changed at random (`NoNeedlessConflict`). Also in seed 2000065452, where the first program had saved a conflict copy of the file.
There it breaks `OwnSaves`: the check does not know that the second save was made from the version that it replaces at a third site.
**Cause.** By reading: the first program has carried another site's version on (`adopt`), and the second's basis is older than that, so it counts as not having seen it. That mark is one for a file and all its forks.
**Fix.** None has been tried. A looser rule could lose a version, where this one makes a copy.
**Test.** `tests/defects/simulated/one-site-makes-needless-copy.sh`, which is expected to fail.
**Cost.** None.
