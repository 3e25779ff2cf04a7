#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: A cut-off vessel copies its survey into the tree, and exports a bundle with the next command. The export and the apply both exit with 0 and
#   list nothing, but the files that were saved in the last 2 s are not on the disk. Nor is a file that has been saved and is still open for writing
#   (OPEN=1). P36: a bundle carries every file or says what it left out.
# Cause: crates/bundle/src/export.rs, `export`: it reads the log without waiting for the drafts to be sealed, as `mark::take` does for `hawser wait`,
#   and does not name those that stay.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
settle; must lab cut skarv
if [ -n "${OPEN:-}" ]; then
    program logger
    must does logger "f = open('$S/survey.xyz', 'w'); f.write('soundings'); f.close()"
    control || must does logger "f = open('$S/survey.xyz', 'a'); f.write(' more'); f.flush(); os.close(os.dup(f.fileno()))"
    sleep 5
else
    echo soundings >"$T/survey.xyz"; must cp "$T/survey.xyz" "$S/"
    control && sleep 3
fi
on skarv-1 bundle export "$T/disk" >"$T/said" 2>&1 || holds "the export says that something is left out"
grep -q survey "$T/said" && holds "the export names the file"
must on bergen-1 bundle apply "$T/disk"
cmp -s "$S/survey.xyz" "$B/survey.xyz" && holds
shows "the export said '$(cat "$T/said")', both commands exited with 0, and bergen has: '$(ls "$B")'"
