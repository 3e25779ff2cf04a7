#!/bin/bash
# Harm: lost save
# Promise: A command acts on what its user was shown, or refuses.
# Needs: plain use, and one cut to make the conflicts
# Story: Somebody lists the conflicts. A colleague then saves new work into the side that is about to be discarded. `hawser resolve PATH` discards it all
#   the same, with --keep copy, --keep original or --redo. In the control the list is read again after the saves, and the commands must then work.
# Cause: Only --id compared the conflict with what had been listed.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
for name in hull deck keel; do must save "$B/$name" "first draft"; done
settle
must lab cut skarv
for name in hull deck; do must save "$B/$name" office; done
must rm "$B/keel"
for name in hull deck keel; do must save "$S/$name" vessel; done
must lab heal skarv
settle

must on bergen-1 conflicts
must save "$B/hull" "new hull"
must save "$(echo "$B/deck (conflict"*)" "new deck"
must save "$B/keel" "new keel"
settle
settling=("hull --keep copy" "deck --keep original" "keel --redo")
for words in "${settling[@]}"; do
    control && break
    read -ra how <<<"$words"
    said=$(on bergen-1 resolve "$B/${how[0]}" "${how[@]:1}" 2>&1)
    grep -rq "new ${how[0]}" "$B" || shows "resolve $words has discarded a save that was never listed: $said"
    [[ $said == *"has changed"* ]] || shows "resolve $words does not say that it has changed: $said"
done
must on bergen-1 conflicts
for words in "${settling[@]}"; do
    read -ra how <<<"$words"
    on bergen-1 resolve "$B/${how[0]}" "${how[@]:1}" || shows "resolve $words is refused after a fresh look"
done
holds
