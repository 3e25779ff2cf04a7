#!/bin/bash
# Harm: confirmed writes leave the file, and survive only in a conflict copy
# Promise: P39
# Needs: a client that loses its connection
# Story: A client empties a file, writes a part, and loses its connection. It reconnects, writes the rest, and closes. In the control each close comes first.
# Cause: in crates/fs/src/samba/departures.rs, the part is set aside when its client goes, so the rest is written into the old version.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
must save "$M/file.dat" "old drawing"
windows_client
has_opens() { [ "$(smbstatus -s "$HAWSER_LAB/nodes/skarv-1/samba/smb.conf" -L | grep -c file.dat)" = "$1" ]; }
must client_does "one = Client('10.42.1.1'); file = one.open('file.dat', READ | WRITE, disposition=5); one.write(file, b'NEW-')"
! control || must client_does "one.close(file)"
must client_does "one.link.close()"
must within 20 has_opens 0
control || within 10 grep old "$M/file.dat"
must client_does "two = Client('10.42.1.1'); file = two.open('file.dat', READ | WRITE)
two.call(9, struct.pack('<HHIQ16s16x', 49, 112, 7, 4, file) + b'VERSION'); two.close(file)"
[ "$(cat "$M/file.dat")" = "NEW-VERSION" ] || shows "the file has '$(cat "$M/file.dat")', in $(ls -m "$M")"
holds
