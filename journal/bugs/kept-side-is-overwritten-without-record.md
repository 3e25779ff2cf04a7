# Kept side is overwritten without record
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** `tides.csv` has a conflict, and Bergen settles it for Skarv's side with `--keep copy`. The retention passes. Then a job at Bergen copies another file over it. Nothing at Bergen has ever read Skarv's version.
**Harm.** There is no copy and no record. Skarv is told nothing, and its save ends with the history.
**Cause, by reading.** The kept side is saved again as Bergen's own. Its record would have to name a version that has since been forgotten, so none is made (crates/tree/src/local/unread.rs:106 and 186).
**Fix.** As for [restored work](restored-work-is-overwritten-without-record.md): what a command saves counts as unread.
**Test.** `tests/defects/between-sites/kept-side-is-overwritten-without-record.sh`.
**Cost.** The same.
