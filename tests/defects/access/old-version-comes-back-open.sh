#!/bin/bash
# Harm: security
# Needs: an administrator's command
# Story: Alice takes the prices out of a 0644 file in her closed folder, and then opens the folder. The version with the prices comes back with its old mode, which
#   no longer protects it: by `restore --version`, and by itself when the site that had the only copy of the cleaned version is retired. docs/history.md: "A file that is
#   restored after such a change comes back closed to all but its owner".
# Cause: only the restore of a deleted file looked at the barriers that had fallen.
# Remedy: every way of bringing old bytes back asks the same function for their attributes.
. "$(dirname "$0")/../lib.sh"

up <<TOML
[[site]]
name = "bergen"
[[site]]
name = "skarv"
link = { rate_mbit = 0.5, round_trip_ms = 50 }
TOML
B=$(mnt bergen-1)/bid S=$(mnt skarv-1)/bid
must install -d -o 7001 -g 7001 -m 700 "$B"
for file in restored deleted put-back reinstated; do must as 7001 sh -c "umask 022; echo SECRET >'$B/$file'"; done
settle
for file in restored deleted; do must as 7001 sh -c "echo clean >'$B/$file'"; done
settle
must as 7001 rm "$B/deleted"
settle
# A file that has had another name is moved over the old one, and is no version of it.
must as 7001 sh -c "cd '$S' && head -c 20000000 /dev/urandom | tee put-back >first && mv first second && mv second reinstated"
within 60 sh -c "'$HAWSER' status --json --data '$(data bergen-1)' | grep -q '\"incoming_files\": 2'" || untried "the saves were not heard of"
sleep 3
control || must as 7001 chmod 755 "$S"
control || within 60 as 7002 ls "$B" || untried "the folder was not opened"
must lab kill skarv
must on bergen-1 site retire skarv --yes --lose-history
within 60 sh -c "'$HAWSER' status --json --data '$(data bergen-1)' | grep -q '\"incoming_files\": 0'" || untried "the saves were not given up"

for file in restored deleted; do
    must on bergen-1 restore "$B/$file" --version "$(on bergen-1 history "$B/$file" | grep -oE '^  [0-9a-f]{8} ' | tail -n 1 | tr -d ' ')"
done
[ "$(as 7001 cat "$B"/* | grep -c SECRET)" = 4 ] || untried "not all came back: $(ls "$B")"
read=$(cd "$B" && as 7002 grep -ls SECRET -- *)
[ -z "$read" ] || shows "bob reads what alice had taken out, in:" $read
holds
