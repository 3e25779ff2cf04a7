# The lab's errors of several lines were garbled
Status: fixed

**Found by** a review of [the fix for forged lines](name-forges-line-of-error.md), as a regression.
**How it showed.** An error that quotes a topology, or the end of a node's log, ran into one line with `\u000a`.
**Cause.** `say_error` takes every newline that no hint follows for a name's.
**Fix.** The lab's errors keep their lines, indented so that none passes for a hint. A newline from an argument or `HAWSER_LAB` is still spelt out.
A search of the other commands found no error of several lines.
**Cost.** None.
**Test.** `tests/defects/operator/labs-error-prints-escaped-newlines.sh`.
