# A job that appends to its output, and opens that again, publishes a fragment
Status: fixed

**How it showed.** Found by a tester of the fixes. Under `job 1<>report`, an `echo >/dev/stderr` emptied the file, as on any disk. Other sites got that while the job ran, and after a crash it kept the name.
**Cause.** The fix of [idle-writer-undoes-anothers-save](idle-writer-undoes-anothers-save.md) takes the job's first handle for an idle writer's. It is kept, since its bug withheld a whole save while `hawser wait` succeeded.
**Fix.** The kernel shows that an open came by a descriptor: no lookup precedes it. Its truncation then counts for the handles that the process may have inherited too, which makes `>>` and `<>` the same as [`>`](reopened-output-publishes-half-a-file.md).
Sparing whatever is the emptier's output was rejected: a daemon that empties its own log by name would keep that from other sites for good.
**Test.** `tests/defects/saves/reopened-output-of-appender-publishes-fragment.sh` failed before, and passes.
**Cost.** An open by descriptor passes for one by name if the last file that its thread looked up, and did not open, is that very file, or if the thread is outside the node's process namespace.
