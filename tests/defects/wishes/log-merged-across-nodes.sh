#!/bin/bash
# Harm: lost save
# Needs: ordinary use
# Story: Two sites have appended to one log at once. An engineer reads the copy on one node, adds its lines to the log on another, and deletes
#   the copies. The append went to his site's own side, which took the name. So he deleted the office's lines, which he had never copied.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-1) R=$(mnt skarv-2)
logs=(whole marked singly edited)
for log in "${logs[@]}"; do must save "$B/$log" heading; done
settle
must lab cut skarv
for log in "${logs[@]}"; do
    echo bergen >>"$B/$log"
    printf 'one\ntwo\n' >>"$S/$log"
done
is_committed() { on bergen-1 status "$B/$1" | grep -q ': committed'; }
for log in "${logs[@]}"; do must within 60 is_committed "$log"; done
must lab heal
settle

copy() { cat "$R/$1 (conflict from skarv"*; }
for log in "${logs[@]}"; do must copy "$log"; done
copy whole >>"$S/whole"
copy marked | sed '1d; s/^/skarv:/' >>"$S/marked"
copy singly | sed 1d | while read -r line; do echo "$line" >>"$S/singly"; done
must save "$S/edited" "$(cat "$S/edited" && copy edited)"
must rm "$S"/*conflict*
settle
has() { [ "$(xargs <"$B/$1")" = "heading bergen $2" ] || shows "$1 is left with: $(xargs <"$B/$1")"; }
has edited "heading one two"
has whole "heading one two"
has marked "skarv:one skarv:two"
has singly "one two"
holds
