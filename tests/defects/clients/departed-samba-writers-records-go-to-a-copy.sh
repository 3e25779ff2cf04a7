#!/bin/bash
# Harm: confirmed writes leave the file, and survive only in a conflict copy
# Promise: P39
# Needs: a client that loses its connection
# Story: Two clients each write a record of one file, with no lock or flush. One after the other loses its connection. In the control each close comes first.
# Cause: in crates/fs/src/samba/departures.rs, the second has no partner left, so all that both wrote is set aside as half a rewrite.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
must save "$M/file.dat" "old drawing"
windows_client
has_opens() { [ "$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L | grep -c file.dat)" = "$1" ]; }
must client_does "one = Client('10.42.1.1'); file = one.open('file.dat', READ | WRITE); one.write(file, b'AAA')
two = Client('10.42.1.1'); other = two.open('file.dat', READ | WRITE); two.call(9, struct.pack('<HHIQ16s16x', 49, 112, 3, 5, other) + b'BBB')"
servers=$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L | awk '/file.dat/ { print $1 }')
one_has_ended() { for pid in $servers; do test -e "/proc/$pid/fd/0" || return 0; done; false; }
! control || must client_does "two.close(other)"
must client_does "two.link.close()"
must within 20 one_has_ended
must client_does "one.write(file, b'CCC')"
! control || must client_does "one.close(file)"
must client_does "one.link.close()"
must within 20 has_opens 0
control || within 10 grep old "$M/file.dat"
[ "$(cat "$M/file.dat")" = "CCC dBBBing" ] || shows "the file has '$(cat "$M/file.dat")', in $(ls -m "$M")"
holds
