#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: As retiring-after-wait-loses-relayed-file, but nobody knows yet that terna is lost, and skarv is switched off as soon as the wait returns.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 20, round_trip_ms = 40 }\n' bergen skarv terna)
settle; must lab cut bergen
head -c 3M /dev/urandom >"$T/survey"
must cp "$T/survey" "$(mnt terna-1)/"
must within 60 cmp "$T/survey" "$(mnt skarv-1)/survey"
must lab wipe terna
must lab reshape skarv --rate-mbit 4 --round-trip-ms 100; must lab heal

must on bergen-1 wait --site skarv --timeout 80
must lab kill skarv
cmp "$T/survey" "$(mnt bergen-1)/survey" && holds
shows "the wait exited with 0, and the file is only at skarv"
