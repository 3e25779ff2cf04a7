#!/bin/bash
# Harm: security: every site reads what Kari saved to a file that she had opened in a closed folder
# Promise: P165 (no concurrent move exposes private work)
# Needs: one cut
# Story: Kari closes her folder ashore, and opens two files in it. At sea Ola has moved one, and the other's folder, into the open. That arrives, and Per,
#   in her office, renames both there. He cannot enter her folder either. Her saves now stay in the open. In the control he renames nothing, and they go back.
# Cause: `is_overdue` (crates/tree/src/shown/guard.rs) takes a thing for escaped only if its latest move was another site's. Any later rename at this site hides that.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari" "$B/kari/bid"
for name in letter bid/prices; do must as 7001 install -m 644 /dev/null "$B/kari/$name"; done
settle
must lab cut skarv
must as 7002 mv "$S/kari/letter" "$S/kari/bid" "$S"
must as 7001 chmod 700 "$B/kari"
program editor
must does editor "os.setgroups([]); os.setegid(7001); os.seteuid(7001)
files = [open('$B/kari/' + name, 'r+') for name in ['letter', 'bid/prices']]; os.seteuid(0)"
must lab heal skarv; settle
# A remedy may keep both in her folder all along.
for name in letter bid; do control || [ ! -e "$B/$name" ] || as 7003 mv "$B/$name" "$B/$name-2"; done
settle
must does editor "for file in files: file.write('secret\n'); file.flush(); os.fsync(file); file.close()"
settle
as 7002 grep -sl secret {"$B","$S"}/{letter*,bid*/prices} | grep . && shows "Ola reads those"
[ "$(grep -rl secret "$S/kari" | wc -l)" = 2 ] || shows "her folder lacks a save"
holds
