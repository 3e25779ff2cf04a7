#!/bin/bash
# Harm: security: Ola reads what Kari saved to a file that she had opened in a closed folder
# Promise: P165 (no concurrent move exposes private work)
# Needs: one cut, and a site of several nodes
# Story: Kari closes her folder ashore, and opens a letter in it. At sea Ola has moved that into the open. After that has arrived, Ola opens it on another node
#   of her office. She writes and saves, which takes the letter back, and his descriptor reads it. In the control he tries her own node, which refuses him.
# Cause: only the writer's node knows the guards that its open lacks, so only there does `is_due_back` (crates/fs/src/open/opening.rs) refuse anybody.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:2 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1) O=$(mnt bergen-2)
! control || O=$B
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari"
must as 7001 install -m 644 /dev/null "$B/kari/letter"; settle
must lab cut skarv
must as 7002 mv "$S/kari/letter" "$S"
must as 7001 chmod 700 "$B/kari"
program editor; program ola
must does editor "os.setgroups([]); os.setegid(7001); os.seteuid(7001); file = open('$B/kari/letter', 'r+'); os.seteuid(0)"
must lab heal skarv; settle
must does ola "os.setgroups([]); os.setegid(7002); os.seteuid(7002)
try: file = open('$O/letter')
except (PermissionError, FileNotFoundError): file = open('/dev/null')
os.seteuid(0)"
must does editor "file.write('secret\n'); file.flush(); os.fsync(file); file.close()"
must does ola "try: text = file.read()
except OSError: text = ''
with open('$T/read', 'w') as out: out.write(text)"
! grep -q secret "$T/read" || shows "Ola reads her save"
holds
