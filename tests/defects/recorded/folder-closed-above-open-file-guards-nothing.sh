#!/bin/bash
# Harm: security: every site reads what Kari saved after closing her folder
# Promise: P165 (no concurrent move exposes private work)
# Needs: one cut
# Story: Kari has a letter open ashore. She closes her folder, and only then writes something secret in the letter. At sea Ola has moved it into the open,
#   and that arrives before her save. The save leaves it there, for everybody to read. In the control she closes the folder before she opens the letter.
# Cause: `guards_at_open` is asked only at the open (crates/fs/src/open/opening.rs), when the folder had no barrier. A barrier that rises above an open file adds no guard.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari"
must as 7001 install -m 644 /dev/null "$B/kari/letter"; settle
must lab cut skarv
must as 7002 mv "$S/kari/letter" "$S"
! control || must as 7001 chmod 700 "$B/kari"
program editor
must does editor "os.setgroups([]); os.setegid(7001); os.seteuid(7001); file = open('$B/kari/letter', 'r+'); os.seteuid(0)"
must as 7001 chmod 700 "$B/kari"
must lab heal skarv; settle
must does editor "file.write('secret\n'); file.flush(); os.fsync(file); file.close()"
settle
as 7002 grep -sl secret {"$B","$S"}/letter | grep . && shows "Ola reads those"
grep -qs secret "$S/kari/letter" || shows "her folder lacks the letter"
holds
