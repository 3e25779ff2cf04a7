# A job that appends to its output, and opens that again, publishes a fragment
Status: open

**How it showed.** Found by a tester of the fixes. Under `job 1<>report`, an `echo >/dev/stderr` emptied the file, as on any disk. Other sites got that while the job ran, and after a crash it kept the name.
**Cause.** The fix of [idle-writer-undoes-anothers-save](idle-writer-undoes-anothers-save.md) takes the job's first handle for an idle writer's. It is kept, since its bug withheld a whole save while `hawser wait` succeeded.
**Fix.** [One fix](reopened-output-publishes-half-a-file.md) mended `>` alone. Sparing every handle that is the emptying process's output was not tried.
**Test.** `tests/defects/saves/reopened-output-of-appender-publishes-fragment.sh`, which is expected to fail.
**Cost.** None.
