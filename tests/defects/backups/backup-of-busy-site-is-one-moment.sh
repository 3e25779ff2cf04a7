#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: On one node a program saves a counter in a, then in z, and moves a folder to and fro, while another node is backed up.
#   Each backup has all that had been saved before it, z never ahead of a nor two behind, and the folder exactly once.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/backups.bash"

sites bergen:3
B=$(mnt bergen-1)
must mkdir -p "$B/left/folder" "$B/right"; must save "$B/left/folder/drawing" hull
beside python3 -c 'import itertools, os, sys
os.chdir(sys.argv[1])
for count in itertools.count(1):
    for name in "az":
        with open("new.tmp", "w") as new: new.write(f"{count}\n" * 20000)
        os.rename("new.tmp", name)
    os.rename(*["left/folder", "right/folder"][:: 1 if count % 2 else -1])' "$B"
must within 60 test -e "$B/z"

for round in 1 2 3 4 5 6; do
    saved=$(head -n 1 "$B/z") out=$T/out-$round
    works on "bergen-$((round % 3 + 1))" backup create "$T/b"
    works backup restore "$T/b" --to "$out"
    a=$(uniq "$out/a") z=$(uniq "$out/z")
    (($(cat "$out/a" "$out/z" | wc -l) == 40000 && saved <= z && z <= a && a <= z + 1)) || shows "$saved had been saved, and the backup has $a and $z"
    [ "$(cat "$out"/*/folder/drawing)" = hull ] || shows "the folder is not there exactly once"
done
holds "the last has save $z"
