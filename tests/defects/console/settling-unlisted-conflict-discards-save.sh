#!/bin/bash
# Harm: a save that nobody has seen is discarded
# Story: Somebody lists a conflict, and the node restarts. A colleague saves new work into the copy. `hawser resolve PATH --keep original` must refuse,
#   until the conflict has been listed again.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/hull" first; settle
must lab cut skarv
must save "$B/hull" ashore; must save "$S/hull" aboard
must lab heal skarv; settle
must on bergen-1 conflicts
must lab restart bergen-1
copy=$(echo "$B"/hull?*)
must grep -q a "$copy"; must save "$copy" "new work"

said=$(on bergen-1 resolve "$B/hull" --keep original 2>&1)
grep -qs "new work" "$B"/hull* || shows "a save that was never listed has been discarded: $said"
[[ $said == *"have not listed"* ]] || shows "it does not say why it refuses: $said"
must on bergen-1 conflicts
on bergen-1 resolve "$B/hull" --keep original || shows "it is refused after a look"
holds
