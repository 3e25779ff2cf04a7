#!/bin/bash
# Harm: lost data
# Needs: an old disk, with one bad block
# Story: A vessel saves three files while it is cut off, and is then reset. Its old disk is started to deliver them, but a block of one has gone bad.
#   None of the three ever arrives.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must lab cut skarv
must save "$S/a-log" first
must dd if=/dev/urandom of="$S/m-survey" bs=1M count=4 iflag=fullblock conv=fsync
must save "$S/z-report" last
must lab stop skarv
pack=$(ls -S "$(data skarv-1)"/content/packs/*.pack | head -n 1)
control || printf XXXXXXXX | dd of="$pack" bs=1 seek=2000000 conv=notrunc status=none
beyond_parity "$(data skarv-1)"
must lab snapshot skarv old
must on skarv-1 reset
must lab heal; must lab start skarv
settle
must lab roll-back skarv old; must lab start skarv

has_sound_files() { grep -q first "$B/a-log" && grep -q last "$B/z-report"; }
within 60 has_sound_files || shows "the office has only [$(ls "$B" | xargs)]"
control || [ ! -e "$B/m-survey" ] || shows "the damaged file is shown as if it were whole"
is_named() { on skarv-1 status | grep -q m-survey; }
control || within 30 is_named || shows "the old disk does not say which file is damaged: $(on skarv-1 status)"
holds
