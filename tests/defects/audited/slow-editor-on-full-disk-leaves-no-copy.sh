#!/bin/bash
# Harm: lost data
# Needs: a disk that is nearly full
# Story: An editor has loaded a drawing, and a vessel's version arrives. The editor deletes that, and the office's disk, which is nearly full,
#   gives up its bytes before the editor has made the file anew. The version that it never saw is in no file. Breaks P4.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
disk_mib = 256
[[site]]
name = "skarv"
TOML
B=$(mnt bergen-1) S=$(mnt skarv-1) DISK=$HAWSER_LAB/nodes/bergen-1/disk
must save "$B/hull.dwg" "as built"
settle
program cad
must does cad "os.chdir('$B'); open('hull.dwg').read()
def begin():
    with open('hull.tmp', 'w') as file: file.write('edited ashore')
    os.unlink('hull.dwg')
def finish(): os.rename('hull.tmp', 'hull.dwg')"
must save "$S/hull.dwg" "three weeks of work at sea $(seq 50000)"
settle
version=$(on bergen-1 history "$B/hull.dwg" --json | python3 -c 'import json, sys; print(json.load(sys.stdin)["versions"][0]["id"])')
is_kept() { on bergen-1 history "$B/hull.dwg" --cat "$version" | grep -q "at sea"; }
is_given_up() { ! is_kept; }
must does cad "begin()"
settle
must is_kept
if ! control; then
    must fallocate -l "$(($(df --output=avail -B1 "$B" | tail -n 1) - 8 * 2 ** 20))" "$DISK/filler"
    within 60 is_given_up
fi
must does cad "finish(); os.chdir('/')"
rm -f "$DISK/filler"
settle
grep -qs "at sea" "$S"/* || shows "the vessel's version is in no file"
holds
