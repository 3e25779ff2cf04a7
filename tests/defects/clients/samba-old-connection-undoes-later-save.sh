#!/bin/bash
# Harm: a confirmed save loses its name to the older version, and survives only as a conflict copy
# Promise: P8, P20, P39
# Needs: a client that loses its connection
# Story: A client begins to overwrite a file. A second connection writes all of it, flushes and closes. Then the first connection ends, and the old version is back. In the control the first closes its file.
# Cause: crates/fs/src/samba/departures.rs breaks off the first handle's rewrite, though a finished save has covered all that it wrote.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must lab share skarv
must save "$M/hull" old
must chmod 666 "$M/hull"
settle
windows_client
must client_does "one = Client('10.42.1.1'); first = one.open('hull', READ | WRITE); one.write(first, b'N')
two = Client('10.42.1.1'); file = two.open('hull', READ | WRITE); two.write(file, b'NEW drawing'); two.call(7, struct.pack('<H6x16s', 24, file)); two.close(file)"
must grep NEW "$M/hull"
! control || must client_does "one.close(first)"
must client_does "one.link.close()"
sleep 3
grep -q NEW "$M/hull" || shows "the file has '$(cat "$M/hull")', in $(ls -m "$M")"
holds
