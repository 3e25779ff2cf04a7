#!/bin/bash
# Harm: lost data
# Promise: P1, P39: a save that the program was told had worked is never lost, also through Samba.
# Needs: a site of three nodes, two of whose disks fill during a save
# Story: A Windows program saves over a drawing, and every write succeeds. Before it closes the file, the other two nodes' disks fill.
#   Only the close fails, and Windows tells no program of that. The drawing is the old one.
# Cause: a write was only checked against the room that neighbours had at the time.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"

up <<<$'case_insensitive = true\n[[site]]\nname = "skarv"\nnodes = 3\ndisk_mib = 256'
must lab share skarv-1
must save "$(mnt skarv-1)/hull.dwg" "the old drawing"
head -c 2M /dev/urandom >"$T/new"
windows_client
must client_does "
client = Client('10.42.1.1'); data, file = open('$T/new', 'rb').read(), client.open('hull.dwg', WRITE, disposition=5)
for at in range(0, len(data), 65536): client.call(9, struct.pack('<HHIQ16s16x', 49, 112, 65536, at, file) + data[at:at + 65536])"
fill() { rm -f "$1/filler"; fallocate -l $(($(df --output=avail -k "$1" | tail -n 1) - 8000))K "$1/filler"; }
for node in 2 3; do must within 20 fill "$HAWSER_LAB/nodes/skarv-$node/disk"; done
client_does 'client.close(file)'
cmp -s "$T/new" "$(mnt skarv-2)/hull.dwg" || shows "the program saw no error, and the drawing has $(wc -c <"$(mnt skarv-2)/hull.dwg") bytes"
holds
