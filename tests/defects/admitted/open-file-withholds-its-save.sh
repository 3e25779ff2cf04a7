#!/bin/bash
# Harm: broken promise
# Needs: ordinary use
# Story: A program rewrites a report, closes one descriptor with success, and keeps a duplicate of it. That is a save, but no other site gets it
#   for as long as the program runs, and `hawser wait` neither brings it nor returns. journal/drafts.md admits it. Breaks P17 or P18.
# Outcome: the wait brings the save under a marked name, which goes when the file is finished.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$S/report" first
settle
program solver
must does solver "f = os.open('$S/report', os.O_WRONLY | os.O_TRUNC); os.write(f, b'second'); os.close(os.dup(f))"
! control || must does solver "os.close(f)"
on bergen-1 wait --timeout 45 || shows "hawser wait has not returned after 45 s"
if ! control; then
    [ "$(cat "$B/report")" = first ] || shows "a file that is still open has the name"
    [ "$(cat "$B/report (unfinished from skarv "*)" = second ] || shows "hawser wait succeeded, and the office lacks the save"
    must does solver "os.close(f)"
    settle
fi
[ "$(cd "$B" && grep . -H -- *)" = report:second ] || shows "once it is closed, the office has $(cd "$B" && grep . -H -- * | xargs)"
holds
