# Sites named different authors for one conflict
Status: open

**How it showed.** Once, in `fleets::random_calls_at_three_sites_upset_nothing`, after the fault `Forget`, at a load of 200. The trees were equal. One site listed a copy as Oslo's, and two as Bergen's.
**Cause.** From reading, and not reproduced. `View::writer_of` looks for the first version with the same bytes and time, among superseded versions and among the deleted files that this site has once shown. Sites forget the first at different times, and differ in the second.
**Remedy.** Let a version that only keeps another's bytes name their writer, in its operation.
