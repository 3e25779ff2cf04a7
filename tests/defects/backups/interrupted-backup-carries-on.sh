#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: A second, large backup runs out of room, and its next try is killed. The first backup stays good, and the last try does not
#   store again what the others had.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

init_lone_node; must start_lone_node
export HAWSER_DATA=$D
must mkdir "$T/disk"; must mount -t tmpfs -o size=250m none "$T/disk"
trap 'umount -l "$T/disk"; finish' EXIT
must save "$M/first" first
works backup create "$T/disk"
must python3 -c 'import os, sys
os.mkdir(sys.argv[1])
for number in range(1200): open(f"{sys.argv[1]}/{number}", "wb").write(os.urandom(250_000))' "$T/source"
must "$HAWSER" import "$T/source" --to survey

is_first_good() { rm -rf "$T/out"; works backup restore "$T/disk" --number 1 --to "$T/out"; [ "$(cat "$T/out"/*)" = first ] || shows "the first backup has changed"; }
fails_with "No space left" backup create "$T/disk"
is_first_good
must mount -o remount,size=450m "$T/disk"
timeout --foreground -s KILL 0.1 "$HAWSER" backup create "$T/disk" >/dev/null 2>&1
is_first_good
works backup create "$T/disk"
works backup restore "$T/disk" --to "$T/all"
works diff -r "$T/source" "$T/all/survey"
holds "$(bytes_in "$T/disk") bytes for 300 MB"
