#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A vessel that is cut off makes a directory, an empty file and a link, and renames a drawing. It is retired, and its work is rescued as
#   docs/fleet.md says, where only deletions are excepted. Breaks P2 and P36 if any of the four is neither in the archive nor named by the command.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/draft.dwg" hull
settle
must lab cut skarv
must mkdir "$S/survey"
must touch "$S/approved"
must ln -s final.dwg "$S/latest"
must mv "$S/draft.dwg" "$S/final.dwg"
sleep 3
must on bergen-1 site retire skarv --yes
on skarv-1 site rescue "$T/rescued.tar" >"$T/said" 2>&1
tar tf "$T/rescued.tar" >>"$T/said"
for name in survey approved latest final.dwg; do grep -q $name "$T/said" || lacking+=" $name"; done
[ -z "${lacking:-}" ] || shows "the rescue leaves out, in silence:$lacking"
holds
