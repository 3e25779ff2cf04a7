#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: A vessel is cut off. Its crew saves, renames and deletes, and leaves a synced file open. All three nodes are backed up, and two are put back
#   from an older backup. A third old disk lets those start, and work goes on. Then the third node gets its later disk, with the only copy of that
#   work. It dropped all that it had. In the control it keeps the old disk, and only the work since must be there.
# Cause: crates/sitelog/src/supervisor.rs, `drop_history`, ran as soon as a majority contradicted the node.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-3)
for name in draft obsolete; do must save "$S/$name" monday; done
settle
must lab cut skarv
must lab snapshot skarv monday
must dd if=/dev/urandom of="$T/survey" bs=1M count=2
must dd if="$T/survey" of="$S/survey" bs=1M conv=fsync
must mv "$S/draft" "$S/final"
must rm "$S/obsolete"
program logger
must does logger "f = os.open('$S/track', os.O_WRONLY | os.O_CREAT); os.write(f, b'north'); os.fsync(f)"
must on skarv-3 verify
must lab snapshot skarv-3 tuesday

must lab roll-back skarv monday
must lab start skarv
must save "$(mnt skarv-1)/note" wednesday
control || { must lab roll-back skarv-3 tuesday; must lab start skarv-3; }
[ "$(timeout 60 cat "$S/note")" = wednesday ] || shows "the third node does not catch up"
control && holds

has_all() { cmp "$T/survey" "$1/survey" && grep -qx north "$1/track" && [ "$(ls -m "$1")" = "final, note, survey, track" ]; }
within 30 has_all "$(mnt skarv-1)" || shows "the vessel has only: $(ls -m "$(mnt skarv-1)")"
must lab heal
within 90 has_all "$B" || shows "the office has only: $(ls -m "$B")"
holds
