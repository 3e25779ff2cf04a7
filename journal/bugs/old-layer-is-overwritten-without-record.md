# Old layer is overwritten without record
Status: fixed

**Found by** a tester, at a7fbd9a3.
**How it showed.** Skarv saves a shapefile. At Bergen somebody adds a projection, `wrecks.prj`. The retention passes. Then a job at Bergen copies other rows over `wrecks.dbf`, which nothing at Bergen has ever read or written.
**Harm.** There is no copy and no record at all, not even a passing one. Skarv is told nothing, and its rows end with the history.
**Cause, by reading.** The new part had Hawser save the rows again as Bergen's own. Their record would have to name Skarv's version, which that save superseded and which has since been forgotten, so none is made (crates/tree/src/local/unread.rs:106 and 186).
**Fix.** If the original has been forgotten, and the version that is shown names another site's writer, the record names the one that is shown.
**Test.** `tests/defects/between-sites/old-layer-is-overwritten-without-record.sh`.
**Cost.** None. It needs level 6, which names writers.
