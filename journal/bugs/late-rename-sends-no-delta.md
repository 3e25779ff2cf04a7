# A save whose rename came late was not sent as a delta
Status: fixed

**How it showed.** `content::an_edit_crosses_as_a_delta_however_it_is_saved` failed in two whole runs of the fleet tests. The one whose message we have said that
`mv new model` had cost 2.3 MB, where 200 KB are allowed. That save took over 6 s.

**Cause.** A file stays new for 2 s after its close. A later rename is a move, so other sites get another file, of which they have no earlier version to take a delta against.

**Fix.** For a file of 1 MiB or more with no earlier version, the base is what the site has, or last had, under that name (`last_bytes_at`). The result is checked against its hash as before.

**Test.** `content::an_edit_crosses_as_a_delta_although_its_rename_came_late`. The same story by hand, with and without a backup, cost 1.95 MB before the fix and under 35 KB after it.

**Cost.** A look at the name for each such file. A large file that takes a used name is no longer held back briefly on a far link, in case it is temporary. Nobody has tried to break it.
