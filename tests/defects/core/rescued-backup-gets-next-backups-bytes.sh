#!/bin/bash
# Harm: saved work survives only in the history
# Promise: P5, P31 (a file that a move replaces, or that is deleted, comes back with a record if another site has moved it), P70.
# Needs: plain use
# Story: The vessel wants revision A back, and renames hull.bak to hull-rev-a.dwg, as AutoCAD's users do. Meanwhile the office saves hull.dwg once more:
#   it deletes hull.bak, renames the drawing to that, and puts the new one in place. When they meet, hull-rev-a.dwg holds revision B at every site.
#   Nobody wrote to that file. Revision A is in no file, and `hawser conflicts` lists nothing.
# Cause: crates/tree/src/local/replace.rs, `leave_backup`: the deleted backup is put back and logged as edited, so the new backup follows the other site's move. By reading.
# Remedy: log the new backup as a new file and the old one as deleted, or let such a version not follow a move that it has not seen.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
cad_save() {
    must save "$B/hull.new" "$1"
    must rm -f "$B/hull.bak"
    # In the control the backup is only deleted.
    [ "${2:-}" ] || must mv "$B/hull.dwg" "$B/hull.bak"
    must mv "$B/hull.new" "$B/hull.dwg"
}
must save "$B/hull.dwg" "revision A"; settle
cad_save "revision B"; settle
must lab cut skarv
must mv "$S/hull.bak" "$S/hull-rev-a.dwg"
must grep -q "revision A" "$S/hull-rev-a.dwg"
cad_save "revision C" "${CONTROL:-}"
sleep 3; must lab heal; settle
(cd "$S" && grep -r . .); on skarv-1 conflicts
grep -q "revision A" "$S/hull-rev-a.dwg" || shows "hull-rev-a.dwg now holds $(cat "$S/hull-rev-a.dwg"), and $(grep -rl "revision A" "$S" | wc -l) files hold revision A"
holds
