#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: As backup-of-running-node-commits-missing-bytes, but the files are put back into the directories that are there, as rsync does. P14.
# Cause: crates/node/src/home.rs, `is_copy`: it goes by the `content` directory, which stays the same.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) D=$(data bergen-1)
head -c 500k /dev/urandom >"$T/first"; head -c 500k /dev/urandom >"$T/second"
must cp "$T/first" "$B/hull.dwg"; settle; must lab cut skarv
mkdir "$T/backup"
control || must cp -a "$D/content" "$T/backup/"
must cp "$T/second" "$B/hull.dwg"; sleep 4
for part in "$D"/*; do [ -e "$T/backup/${part##*/}" ] || cp -a "$part" "$T/backup/"; done

must lab kill bergen; find "$D" ! -type d -delete; must cp -a "$T/backup"/* "$D/"; must lab heal
launch bergen-1
within 20 on bergen-1 status || holds "it refuses to start from that"
on bergen-1 wait --allow-missing --timeout 30
is_whole() { cmp "$T/first" "$B/hull.dwg" || cmp "$T/second" "$B/hull.dwg"; }
within 20 is_whole && on skarv-1 wait --allow-missing --timeout 20 && holds
shows "$(on bergen-1 status "$B/hull.dwg" | head -n 1); $(cat "$B/hull.dwg" 2>&1 >/dev/null); at skarv: $(on skarv-1 wait --allow-missing --timeout 5 2>&1 | head -n 1)"
