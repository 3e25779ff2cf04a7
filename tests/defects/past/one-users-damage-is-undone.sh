#!/bin/bash
# Harm: lost work stays lost
# Needs: ransomware on one workstation
# Story: At sea, Ola's machine overwrites and renames the drawings. Ashore, Kari goes on working. The log names Ola, and undoing his
#   changes alone keeps hers. An interrupted restore is finished by the next, and no drawing crosses the link again.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib.sh"
office_and_vessel
must install -d -m 777 "$B/proj" "$B/proj/deck" "$B/attic"
for n in {1..300}; do (umask 0 && head -c 20000 /dev/urandom >"$B/proj/f$n.dwg"); done
must install -m 666 /etc/hostname "$B/proj/deck/plan"
must cp -a "$B/proj" "$T/good"
settle
before=$(date -u +%FT%TZ)
sleep 1.1
must as 7001 bash -ec 'cd "$0/proj"; for f in *.dwg; do echo garbage >"$f"; mv "$f" "$f.locked"; done
    echo pay >ransom.txt; rm deck/plan; sleep 2.5; mv deck ../attic/' "$S"
settle
must as 7002 bash -ec 'cd "$0/proj"; echo new >kari.txt; cat f1.dwg.locked; echo redrawn >f1.dwg.locked' "$B"
echo new >"$T/good/kari.txt"
echo redrawn >"$T/good/f1.dwg"
settle

on bergen-1 log "$B/proj" --user 7001 >"$T/log" || shows "log fails"
grep -q 'user 7001 at skarv  moved proj/deck/ to attic/deck/$' "$T/log" || shows "the dragged folder is not in: $(head -3 "$T/log")"
grep -q 'deleted proj/deck/plan$' "$T/log" || shows "a delete is not under the path of its time: $(grep plan "$T/log")"
! grep -q kari "$T/log" || shows "another user's change is listed"
on bergen-1 history "$B/proj/f2.dwg" | grep -q 'moved to proj/f2.dwg.locked' || shows "the old name has no history"

wire() { lab status | sed -n 's/^bergen: .* sent \([0-9]*\) bytes.*/\1/p'; }
sent=$(wire)
on bergen-1 restore "$B/proj" --at "$before" --by 7001 </dev/null >"$T/said" 2>&1 && shows "it goes ahead unasked"
[ -e "$B/proj/ransom.txt" ] || shows "a preview changed the tree"
beside "$HAWSER" restore "$B/proj" --at "$before" --by 7001 --yes >/dev/null 2>&1
until [ -e "$B/proj/f10.dwg" ] || ! kill -0 $!; do :; done
kill $!
on bergen-1 restore "$B/proj" --at "$before" --by 7001 --yes >"$T/said" 2>&1 && shows "it keeps quiet about Kari's version"
[ "$(grep -c 'left out' "$T/said")" = 1 ] || shows "it says: $(tail -n 5 "$T/said")"
settle
for tree in "$B" "$S"; do diff -r "$T/good" "$tree/proj" || shows "$tree differs"; done
[ "$(on skarv-1 conflicts --json)" = "[]" ] || shows "there are conflicts"
sent=$(($(wire) - sent))
((0 < sent && sent < 1500000)) || shows "$sent bytes have crossed the link, and the drawings have 6 MB"
holds "$sent bytes"
