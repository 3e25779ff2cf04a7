#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: `rsync --delete` takes a drawing out of a folder of 2009, and dates the folder again. The vessel must show 2009 too.
#   Then the folder is deleted, and is left as an interrupted restore leaves it. Running the restore again must give it its date,
#   but not to a folder in which somebody has saved something new.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
office_and_vessel
must mkdir -p "$T/old/hull" "$T/old/deck"
for name in hull/{1,2,3} deck/1; do echo "$name" >"$T/old/$name.dwg"; done
mirror() { must find "$T/old" -exec touch -d '2009-05-05 12:00' {} +; must rsync -a --delete "$T/old/" "$B/ship"; }
wrong=
dated() {
    local site
    for site in "$B" "$S"; do [ "$(date -r "$site/$2" +%Y)" = "$1" ] || wrong+="[$3: ${site##*/}/$2 is not of $1] "; done
}
mirror
settle
must rm "$T/old/hull/3.dwg"
mirror
settle
dated 2009 ship/hull "after a delete"

must rm -r "$B/ship"
settle
must mkdir -p "$B/ship/hull" "$B/ship/deck"
must cp -p "$T/old/hull/1.dwg" "$B/ship/hull"
must save "$B/ship/deck/new.dwg" new
must on bergen-1 restore "$B/ship" --since 1h
settle
for folder in ship ship/hull; do dated 2009 $folder "after a second restore"; done
dated "$(date +%Y)" ship/deck "with new work"
[ -z "$wrong" ] || shows "$wrong"
holds
