#!/bin/bash
# Harm: outage
# Needs: one fault
# Story: A vessel has shown two drawings for over 30 s, when its packs are emptied under it. Its first read may fail. It must then fetch them again,
#   with no command from anybody, and never give other bytes.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
head -c 2M /dev/urandom >"$T/hull"
head -c 20K /dev/urandom >"$T/keel"
for name in hull keel; do must dd if="$T/$name" of="$B/$name" bs=1M conv=fsync; done
settle
sleep 31
control || must truncate -s 0 "$(data skarv-1)"/content/packs/*.pack
is_read() { timeout 20 cat "$S/$1" >"$T/read"; }
for name in hull keel; do
    within 90 is_read "$name" || shows "the vessel goes on failing to read $name"
    cmp "$T/$name" "$T/read" || shows "the vessel has given other bytes for $name"
done
holds
