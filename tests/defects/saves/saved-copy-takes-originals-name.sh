#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A user renames a conflict copy, and at once saves a new file under the name that the copy had. That file takes the original's name instead,
#   and the original, which nobody has touched, becomes a conflict copy.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo
B=$(mnt bergen-1) O=$(mnt oslo-1)
must save "$B/plan" first; settle
must lab cut oslo
must save "$B/plan" bergen
must save "$O/plan" oslo
must lab heal; settle
copy=$(cd "$B" && ls -- *conflict*) || untried "there is no copy"
original=$(cat "$B/plan")

must mv "$B/$copy" "$B/aside"
! control || settle
must save "$B/$copy" new
settle
[ "$(cat "$O/plan")" = "$original" ] || shows "the original's name shows '$(cat "$O/plan")': $(ls "$O" | xargs)"
holds
