# The side that was kept in a conflict was saved over without a trace
Status: fixed

**Found by** an independent test that checked a record of clients' requests.

**How it showed.** After `resolve --keep copy`, an editor that had only read the original saved again. The vessel's work was in no file, and had no record.

**Cause.** The copy became this site's own next version of the original. Only the version that is replaced was asked whether it held another site's work.

**Fix.** A file that is renamed over another brings its mark along (`work_brought_by` in `tree/src/local/stale.rs`). Every conflict copy brings one, also this site's own.

**Test.** `tests/defects/ledger/kept-copy-is-saved-over-without-trace.sh` and `kept-side-is-saved-over-in-other-ways.sh`.

**Cost.** One more lookup for a save by replacement. `hawser unread` can list a kept copy of the site's own.
