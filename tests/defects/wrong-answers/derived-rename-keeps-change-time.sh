#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Files at skarv get other names without being changed: one gives way to a directory, and one to a file that comes with a directory
#   which merges with its own. Each must get a new change time, and a file beside them must keep its own.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir -p "$B/old/deck"
must save "$B/old/deck/plan" "plan of bergen"
must lab settle
must lab cut skarv
must mkdir -p "$S/new/deck" "$B/survey"
must mv "$B/old" "$B/new"
for name in survey new/deck/plan new/deck/idle; do must save "$S/$name" "$name of skarv"; done
sleep 4
must touch "$T/mark"
sleep 1
must lab heal skarv
settle
copies=$(timeout 20 find "$S" -type f -name '*conflict*' | wc -l)
[ "$copies" = 2 ] || untried "there are $copies copies"
missed=$(cd "$S" && timeout 20 find . -type f -name '*conflict*' ! -cnewer "$T/mark")
[ -z "$missed" ] || shows "renamed, with the old change time: $(xargs <<<"$missed")"
[ -z "$(timeout 20 find "$S" -name idle -cnewer "$T/mark")" ] || shows "a file that was not renamed has a new change time"
holds
