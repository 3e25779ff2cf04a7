#!/bin/bash
# Harm: security: a file that was closed is open to everybody again, with no record.
# Promise: docs/conflicts.md (an access list "gives back no bits of the mode that another site has taken away meanwhile"), P70.
# Needs: plain use, two sites; one cut.
# Story: Kari has once shared a file with Ola, and later made it 0644. At the office she closes it with `chmod o-r`, and saves prices in it.
#   On the vessel she runs `setfacl -m u:ola:rw` again. Anybody reads the prices. The control has no second `setfacl`.
# Cause: the stored list is the same as before, since `chmod` has changed the mask only in the mode. So crates/model/src/attrs.rs,
#   `mode_of_list`, sees no other list, and the whole stale mode is logged.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"
outsider_reads() { setpriv --reuid 1003 --regid 1003 --clear-groups grep -qs secret "$B/bid/prices"; }

office_and_vessel
must install -d -m 755 -o 1001 -g 7000 "$B/bid"
must as 1001 sh -c "cd '$B/bid'; umask 22; echo draft >prices; setfacl -m u:1002:rw prices; chmod 644 prices"
settle
must lab cut skarv
control || must as 1001 setfacl -m u:1002:rw "$S/bid/prices"
must as 1001 sh -c "chmod o-r '$B/bid/prices'; echo secret >>'$B/bid/prices'"
outsider_reads && untried "the file was not closed"
sleep 3
must lab heal skarv
settle
outsider_reads && shows "an outsider reads what was saved in a closed file, whose mode is now $(stat -c %a "$B/bid/prices")"
holds "the file stays closed"
