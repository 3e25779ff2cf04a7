#!/bin/bash
# Harm: a lawful open is refused, for as long as a colleague keeps the file open
# Needs: one cut, and an access list
# Story: Kari closes her folder to all but Per, by an access list, and opens a file in it. At sea Ola has moved that into the open.
#   Until her save takes it back, Ola may not open it. But Per may.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must chmod 777 "$B"
must as 7001 mkdir -m 777 "$B/kari"
must as 7001 install -m 644 /dev/null "$B/kari/letter"; settle
must lab cut skarv
must as 7002 mv "$S/kari/letter" "$S"
must as 7001 chmod 700 "$B/kari"
must as 7001 setfacl -m u:7003:rwx "$B/kari"
program editor
must does editor "os.setgroups([]); os.setegid(7001); os.seteuid(7001); file = open('$B/kari/letter', 'r+'); os.seteuid(0)"
must lab heal skarv; settle
must test -e "$B/letter"
must does editor "file.write('secret\n'); file.flush()"
as 7003 grep -q secret "$B/letter" "$B/kari/letter" || shows "Per cannot read the letter"
as 7002 grep -sl secret "$B/letter" "$B/kari/letter" | grep . && shows "Ola reads the letter"
holds
