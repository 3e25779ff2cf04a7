# An idle program that has emptied a file holds back another's whole save
Status: tried and failed

**How it showed.** Found by a tester of the fixes. The save stays at its site while that program runs, and a crash makes it a conflict copy.
**Cause.** The node cannot tell that handle from a job's own output.
**Fix.** The fix of [idle-writer-undoes-anothers-save](idle-writer-undoes-anothers-save.md) mended this at first, but [published halves](reopened-output-publishes-half-a-file.md).
**Test.** `tests/defects/saves/idle-emptier-holds-back-anothers-save.sh`, which is expected to fail.
**Cost.** None.
