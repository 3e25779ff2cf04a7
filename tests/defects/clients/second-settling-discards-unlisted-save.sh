#!/bin/bash
# Harm: lost save
# Promise: A path is refused if the conflict has changed since you last ran `hawser conflicts` (docs/conflicts.md).
# Needs: plain use, and one cut to make the conflicts
# Story: Three sites have saved one drawing. Somebody lists its two conflicts, and discards the copies one after the other, by their paths.
#   A colleague has saved new work into the second since the listing. It is discarded all the same. In the control the first copy is left alone.
# Cause: Settling one conflict makes `Listed::forget` drop what was listed of all the conflicts at that path, and an unlisted path is compared with nothing.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv terne
B=$(mnt bergen-1)
must save "$B/hull" "first draft"
settle
for site in skarv terne; do must lab cut $site; done
for site in bergen skarv terne; do must save "$(mnt $site-1)/hull" $site; done
for site in skarv terne; do must lab heal $site; done
settle
copies=("$B/hull (conflict"*)
must test ${#copies[@]} = 2

must on bergen-1 conflicts
must save "${copies[1]}" "new work"
settle
must grep -q "new work" "${copies[1]}"
control || must on bergen-1 resolve "${copies[0]}" --keep original
said=$(on bergen-1 resolve "${copies[1]}" --keep original 2>&1)
grep -rq "new work" "$B" || shows "a save that was never listed has been discarded: $said"
holds
