#!/bin/bash
# Harm: wrong answer
# Promise: `hawser conflicts` says whose version the copy is.
# Needs: plain use, and two cuts
# Story: Cut off from each other, the office keeps the copy and the vessel the original. The conflict opens again, and the copy is credited to the site that
#   kept it, not to the one that wrote it. So whoever wants the vessel's work discards it. And once both sides are one site's, "another site" is blamed.
# Cause: To keep a side is to save it again, and the report went by the last save.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/edited" "first draft"
settle
must lab cut skarv
for name in edited made; do must save "$B/$name" bergen; must save "$S/$name" skarv; done
must lab heal skarv
settle
if ! control; then
    must lab cut skarv
    for name in edited made; do
        must on bergen-1 conflicts
        must on bergen-1 resolve "$B/$name" --keep copy
        must on skarv-1 conflicts
        must on skarv-1 resolve "$S/$name" --keep original
    done
    must lab heal skarv
    settle
fi

for node in bergen-1 skarv-1; do
    wrong=$(on $node conflicts --json | python3 -c 'import json, sys
copies = [it for it in json.load(sys.stdin) if it["copy_path"]]
assert len(copies) == 2, copies
for it in copies:
    writer = open(sys.argv[1] + "/" + it["copy_path"]).read().strip()
    if it["site"] != writer or not it["summary"].startswith("root at " + writer): print("the copy is by", writer, "but:", it["summary"])
' "$(mnt $node)") || untried "the conflicts are not open"
    [ -z "$wrong" ] || shows "$wrong"
done

writer=$(cat "$B/edited (conflict"*)
must save "$(mnt "$writer-1")/edited" "$writer again"
settle
said=$(on bergen-1 conflicts "$B/edited (conflict"*)
[[ $said != *"so did another site"* ]] || shows "both sides are $writer's, but: $said"

writer=$(cat "$B/made (conflict"*)
said=$(on bergen-1 resolve "$B/made" --keep both)
[[ $said == *"$writer"* ]] || shows "the copy is $writer's, but: $said"
holds
