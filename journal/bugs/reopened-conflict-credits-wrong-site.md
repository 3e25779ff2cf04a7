# A reopened conflict credited each version to the wrong site
Status: fixed

**Found by** an independent test of the console in a browser (C2).

**How it showed.** Two sites settled a conflict differently. The copy was then called skarv's, and held bergen's bytes.

**Cause.** To keep a side is to save it again, and reports went by the last save.

**Fix.** They go by the first save with those bytes and that time, among all that has had the name (`View::writer_of`). So does the name that `--keep both` gives.
The derived name of a copy still has the site that kept it, since it must not depend on how much history a site has. The report says so.

**Test.** `tests/defects/console/reopened-conflict-credits-wrong-site.sh`.

**Cost.** A report reads the history of each conflict's file. Once the first save has left the history, the keeper is credited.
