# A database that is copied over another can be sent before its log, and lack commits meanwhile
Status: fixed

**Found by** an independent test of the fixes to what a site shows.
**How it showed.** An instrument's database is copied over yesterday's, with its write-ahead log, the log first. The vessel shows the new database long before the log. A query there succeeds, and gives a state that the office's tree never showed.
**Cause.** The log is a new file, whose draft lingers, and the save of the database reaches the site's log before it, as `hawser log` shows. When the database lands, the vessel may know of no log. Nor would it wait for one (copied-database-lands-before-its-journal). By reading.
**Fix.** None has been tried.
**Ended** by [holding entries](../arrivals.md). A unit's drafts are sealed in the order of their calls.
**Test.** `tests/defects/fleet/database-copied-over-another-lands-before-its-log.sh`.
