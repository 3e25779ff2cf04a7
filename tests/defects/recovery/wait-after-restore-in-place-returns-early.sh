#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: As backup-restored-in-place-commits-missing-bytes, but the file is read as soon as `hawser wait` has returned. P14, P17.
# Cause: only a search in the background found that the bytes had gone, and the wait knew nothing of it.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) D=$(data bergen-1)
for name in first second; do head -c 500k /dev/urandom >"$T/$name"; done
must cp "$T/first" "$B/hull.dwg"; settle; must lab cut skarv
mkdir "$T/backup"
must cp -a "$D/content" "$T/backup/"
must cp "$T/second" "$B/hull.dwg"; sleep 4
for part in "$D"/*; do [ -e "$T/backup/${part##*/}" ] || cp -a "$part" "$T/backup/"; done

must lab kill bergen; find "$D" ! -type d -delete; must cp -a "$T/backup"/* "$D/"; must lab heal
launch bergen-1
must within 60 on bergen-1 status
must on bergen-1 wait --allow-missing --timeout 80
cmp -s "$T/first" "$B/hull.dwg" || cmp -s "$T/second" "$B/hull.dwg" || shows "after the wait: $(cat "$B/hull.dwg" 2>&1 >/dev/null)"

# The search reads through the whole tree, so the next start must not hold up a wait with another.
searches() { grep -c "files are a copy" "$(log bergen-1)"; }
before=$(searches)
kill $!; wait $!
launch bergen-1
must within 60 on bergen-1 wait --allow-missing --timeout 40
[ "$(searches)" = "$before" ] || shows "an ordinary start was taken for a restore"
holds
