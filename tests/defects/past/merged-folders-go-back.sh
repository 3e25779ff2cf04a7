#!/bin/bash
# Harm: a wrong answer
# Needs: two sites that made the same folder
# Story: In a copy of the past, each name has the version that held it, and not its conflict copy. What both sites made is put back
#   once. A copy without Ola's changes still has what Kari put into a folder of his.
# shellcheck source=/dev/null disable=SC2016,SC2154
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/past.bash"
sites bergen skarv
cd "$(mnt bergen-1)" || exit 2
must lab cut skarv
for site in bergen skarv; do
    must bash -ec 'mkdir -m 777 "$0"; cd "$0"; echo equal >equal; for n in {1..8}; do echo "$1" >"f$n"; done' "$(mnt $site-1)/both" $site
done
must on skarv-1 log
must lab heal skarv
settle
held=$(cat both/f?)
mark
back both --to copy
[ "$(cat copy/f?)" = "$held" ] || shows "conflict copies have the names in the copy"
must mkdir -p ".$T"
! "$HAWSER" restore both --at "$before" --to "$T/outside" --yes >/dev/null 2>&1 || shows "a copy for outside the mount is made inside it"

must chmod 1777 both
must save both/equal other
back both
[ "$(stat -c %a both; cat both/equal)" = $'777\nequal' ] || shows "what both made is not back"

must as 7001 mkdir -m 777 both/olas
must as 7002 cp both/equal both/olas/karis
back both --by 7001 --to without
[ -e without/olas/karis ] || shows "Kari's file is not in the copy"

must rm both/*conflict*
must rm both/f?
back both
[ "$(cat both/f?)" = "$held" ] || shows "conflict copies have come back under the names"
holds
