#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A retired vessel has unsent work, and one bad block in one of those files. `hawser site rescue` fails without naming it, and removes the archive, so
#   the recipe gets none of the other files out. It is also the recipe for what `reset` sets aside after damage. docs/fleet.md, "Retiring a site".
# Cause: crates/node/src/control/rescue.rs: a read error ends the stream.
# Remedy: leave that file out, name it, keep the archive, and exit with 1.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must lab cut skarv
must dd if=/dev/urandom of="$S/m-survey" bs=1M count=20 iflag=fullblock conv=fsync
must save "$S/a-log" first
must save "$S/z-report" last
must lab stop skarv
pack=$(ls -S "$(data skarv-1)"/content/packs/*.pack | head -n 1)
control || printf XXXXXXXX | dd of="$pack" bs=1 seek=10000000 conv=notrunc status=none
beyond_parity "$(data skarv-1)"
must lab start skarv
must on bergen-1 site retire skarv --yes

on skarv-1 site rescue "$T/rescued.tar" 2>"$T/said"; status=$?
cat "$T/said"
[ -e "$T/rescued.tar" ] || shows "there is no archive"
on bergen-1 import - --to rescued <"$T/rescued.tar" || shows "the archive cannot be imported"
[ "$(cat "$B/rescued/a-log" "$B/rescued/z-report" | xargs)" = "first last" ] || shows "sound files are missing: $(ls "$B/rescued")"
control || [ ! -e "$B/rescued/m-survey" ] || shows "the damaged file was imported as if it were whole"
control || { [ $status = 1 ] && grep -q m-survey "$T/said"; } || shows "the rescue did not say what it left out"
holds
