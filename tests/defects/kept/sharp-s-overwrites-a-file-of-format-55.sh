#!/bin/bash
# Story: In a case-insensitive fleet of format 55, ß and ss are one name. A folder has Maße.xlsx (dimensions), and Masse.xlsx (mass) is copied or moved in.
# Harm: the first file is overwritten, and no error is given.
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack 55 folded bergen skarv
open bergen-1 skarv-1
must cd "$(mnt bergen-1)"
must save Maße.xlsx dimensions
must save new masses
for command in "cp new Masse.xlsx" "mv new Masse.xlsx" "rm Masse.xlsx"; do
    ! timeout 60 sh -c "$command" 2>"$T/said" || shows "$command succeeded"
    grep -E 'File exists|No such file' "$T/said" || shows "$command: $(cat "$T/said")"
done
works grep -x dimensions MAßE.XLSX
works mv Maße.xlsx Masse.xlsx
works grep -x dimensions masse.xlsx

# The sites have made Masse.txt and Maße.txt apart. That conflict can still be settled.
must lab heal
catch_up bergen-1 skarv-1
must on bergen-1 conflicts
works on bergen-1 resolve "$PWD"/Ma*conflict*.txt --keep copy
works grep -x "at sea" Ma*e.txt
holds
