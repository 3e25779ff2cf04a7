#!/bin/bash
# Harm: security: Ola reads what Kari saved to files that she had opened in a closed folder
# Promise: K61
# Needs: one cut
# Story: Kari closes her folder ashore, and opens three files in it. At sea Ola moves the folder of one into the open, another by itself, and the third into his home.
#   His moves arrive, and then she writes and saves. In the control she saves before they arrive.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari" "$B/kari/bid"
must as 7002 mkdir -m 700 "$B/ola"
must as 7001 touch "$B"/kari/{bid/prices,letter,notes}; settle
must lab cut skarv
must as 7002 mv "$S/kari/bid" "$S/kari/letter" "$S"
must as 7002 mv "$S/kari/notes" "$S/ola"
must as 7001 chmod 700 "$B/kari"
program editor
must does editor "os.setgroups([]); os.setegid(7001); os.seteuid(7001)
files = [open('$B/kari/' + name, 'r+') for name in ['bid/prices', 'letter', 'notes']]; os.seteuid(0)"
writes() { must does editor "for file in files: file.write('secret\n'); file.flush()"; }
saves() { must does editor "for file in files: os.fsync(file); file.close()"; }
if control; then writes; saves; fi
must lab heal skarv; settle
control || { must test -e "$B/bid/prices"; writes; }
as 7002 grep -sl secret "$B"/{bid/prices,letter,ola/notes} | grep . && shows "Ola reads those as soon as they are written"
control || saves
as 7002 grep -sl secret "$B"/{bid/prices,letter,ola/notes} | grep . && shows "Ola reads those as soon as they are saved"
settle
as 7002 grep -sl secret {"$B","$S"}/{bid/prices,letter,ola/notes} | grep . && shows "Ola reads those"
found=$(cat {"$B","$S"}/kari/{bid/prices,letter,notes} | xargs)
[ "$found" = "secret secret secret secret secret secret" ] || shows "her folder has: $found"
holds
