#!/bin/bash
# Harm: lost data
# Needs: plain use
# Story: A file manager has only previewed the crew's version, which has since become a conflict copy. It deletes the original, and at once creates an empty
#   file under that name. The crew's copy is deleted at every site. Breaks P1.
# Cause: those are the calls of a stale editor's save, whose new file takes the place of the copy that it has read (`own_copy` in crates/tree/src/local/stale.rs).
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab cut skarv
must save "$B/plan" "the office's"; must save "$S/plan" "a week of work"
program manager
control || must does manager "open('$S/plan').read()"
sleep 1; must lab heal skarv; settle
must grep -q week "$S/plan "*conflict*
must does manager "os.unlink('$S/plan'); open('$S/plan', 'x').close()"
settle
grep -rq "a week of work" "$B" || shows "a copy that nobody touched is gone"
holds
