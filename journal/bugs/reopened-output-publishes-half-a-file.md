# A job that opened its own output again published half a file
Status: fixed

**How it showed.** Found by a tester of the fixes. Under `job >report 2>&1`, an `echo >/dev/stderr` gave other sites the fragment, and after a crash that kept the name.
**Cause.** The fix of [idle-writer-undoes-anothers-save](idle-writer-undoes-anothers-save.md) took the shell's handle for an idle writer's.
**Fix.** A handle that has itself emptied the file goes on holding it (`note_fresh_start` in `fs/src/progress.rs`).
**Test.** `tests/defects/saves/reopened-output-publishes-half-a-file.sh` showed it before, and holds now.
**Cost.** Such a writer, if it is idle, holds back another program's whole save again until it closes.
**Review.** By a tester, of the fix as it then was: Holds for `>`, with tee and a late `>>/dev/stderr`. It misses an output opened by `1<>` or `>>`, where start did better (reopened-output-of-appender-publishes-fragment).
