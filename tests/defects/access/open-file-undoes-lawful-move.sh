#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: Kari closes her folder, and opens a file in it. Then she opens the folder up, and Ola moves the file out at another site. When she has seen that,
#   she closes the folder again, and saves. His move must stand, as it would on one machine. In the control the folder stays open.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari"
must as 7001 touch "$B/kari/letter"; settle
must as 7001 chmod 700 "$B/kari"; settle
program editor
must does editor "file = open('$B/kari/letter', 'r+')"
must as 7001 chmod 777 "$B/kari"; settle
must as 7002 mv "$S/kari/letter" "$S"; settle
must test -e "$B/letter"
control || must as 7001 chmod 700 "$B/kari"
settle
must does editor "file.write('dear\n'); file.flush(); os.fsync(file); file.close()"
settle
[ "$(cat {"$B","$S"}/letter | xargs)" = "dear dear" ] || shows "the letter is in: $(grep -rl dear "$B/kari" "$B/letter")"
holds
