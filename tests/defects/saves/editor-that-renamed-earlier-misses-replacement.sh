#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor loads draft.dwg and renames it to final.dwg. Later somebody at bergen prepares a new version under another name and moves it over final.dwg. That arrives,
#   and the editor saves. Bergen's version is replaced with no copy and no record. Breaks P4.
# Cause: crates/fs/src/editors/mod.rs, `basis`, drops a `followed` sighting once another object has the name, even if another site has put that there in place of the
#   very file that the editor read. The save then counts as blind.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
name=draft.dwg
control && name=final.dwg
must save "$B/$name" first
must save "$B/working.dwg" "work of bergen"
settle
program editor
must does editor "open('$S/$name').read(); os.rename('$S/$name', '$S/final.dwg')"
settle
must mv "$B/working.dwg" "$B/final.dwg"
settle
must does editor "with open('$S/final.dwg', 'w') as file: file.write('work of the editor')"
settle
grep -rq "work of bergen" "$B" || shows "bergen's work was replaced unseen, with no copy: $(ls "$B" | xargs)"
holds
