#!/bin/bash
# Harm: no way back without an administrator
# Needs: ordinary use
# Story: A project is overwritten, renamed and partly deleted. At the office it must be there to browse as it was: read-only, on the mount and as Samba's
#   Previous Versions, and in no listing. A vessel that never had its first state must show none of it for that time, and get it by `restore --to`.
#   `status.txt` must say what is not yet ashore, and what has a conflict.
. "$(dirname "$0")/../lib.sh"

up < <(echo "case_insensitive = ${CASE_INSENSITIVE:-true}"; topology_of bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab share skarv
must lab share bergen
bob() { lab exec skarv smbclient //10.42.2.1/tree -U bob%bob -s /dev/null -t 100 -c "$1" 2>&1; }
ashore() { lab exec bergen smbclient //10.42.1.1/tree -U bob%bob -s /dev/null -t 100 -c "$1" 2>&1; }
describe() { (cd "$1" && find . -printf '%y %m %U %p %l\n' -type f -printf '%s %T@ %p\n' -exec md5sum {} + | sort && getfattr -d proj/hull.dwg); }
logged() { must on bergen-1 wait --site bergen; sleep 1.1; SECOND=$(date +%s); sleep 1.1; }
name_of() { date -u -d "@$1" +%F_%H.%M.%SZ; }

must lab cut skarv
umask 0
must mkdir -p "$B/proj/deck/old" "$B/other"
for name in hull.dwg same gone deck/plan deck/old/sketch; do must save "$B/proj/$name" "first $name"; done
head -c 3000000 /dev/urandom >"$B/proj/scan"
must ln -s hull.dwg "$B/proj/link"
must setfattr -n user.state -v draft "$B/proj/hull.dwg"
logged
describe "$B" >"$T/was"
at=$(date -u -d "@$SECOND" +%FT%TZ) first=$(name_of "$SECOND") token=$(date -u -d "@$SECOND" +@GMT-%Y.%m.%d-%H.%M.%S)

for name in hull.dwg scan new; do must save "$B/proj/$name" second; done
must setfattr -n user.state -v final "$B/proj/hull.dwg"
must chmod 777 "$B/proj/same"
must rm -r "$B/proj/gone" "$B/proj/deck/old" "$B/proj/link"
must mv "$B/proj/deck/plan" "$B/other/plan.locked"
must mv "$B/proj/deck" "$B/other/moved"
must save "$B/proj/deck" "a file now"
logged
must lab heal skarv
settle
must lab cut skarv
on skarv-1 restore "$S/proj/scan" --at "$at" --to "$S/scan" --yes 2>&1 | grep -q "bytes are not at this site" || shows "bytes that are out of reach gave no error"
must lab heal skarv
must lab settle

describe "$B/.hawser/past/$first" | diff "$T/was" - || shows "the past differs at the office"
had=$(ls -A "$S/.hawser/past/$first" 2>&1)
[ -z "$had" ] || shows "the vessel had nothing then, and its past has: $had"
diff <(describe "$B") <(describe "$B/.hawser/past/$(name_of "$SECOND")") || shows "the office's latest past is not the present"
logged
diff <(describe "$S") <(describe "$S/.hawser/past/$(name_of "$SECOND")") || shows "the vessel's latest past is not the present"
must on skarv-1 restore "$S/proj/scan" --at "$at" --to "$S/scan" --yes
md5sum "$S/scan" | cut -c-32 | grep -qFf - "$T/was" || shows "the vessel's copy of the first state differs"
must rm "$S/scan"
[ "$(cd "$S" && shopt -s dotglob && echo *)" = "other proj" ] || shows "a listing shows bookkeeping"
for name in 2001-01-01_00.00.00Z 2999-01-01_00.00.00Z yesterday; do [ ! -e "$S/.hawser/past/$name" ] || shows "$name is shown"; done
cd "$B/.hawser/past/$first/proj" || exit 2
for change in "cp same hull.dwg" "touch made" "mkdir made" "rm same" "mv same moved" "chmod 0 same" "setfattr -x user.state hull.dwg" "mv -T $B/other $B/.hawser"; do
    $change 2>&1 | grep -q Read-only || shows "$change was not refused"
done
{ cp scan "$B/proj/scan" && md5sum "$B/proj/scan" | cut -c-32 | grep -qFf - "$T/was"; } || shows "a copy out of the past differs"
cd /

listed=$(ashore "allinfo proj/hull.dwg" | grep -o '^@GMT[-0-9.]*')
for time in $listed; do ashore "get $time/proj/hull.dwg -"; done | grep -q "first hull.dwg" || shows "the first version is not among: $listed"
ashore "get $token/proj/gone -" | grep -q "first gone" || shows "a deleted file cannot be had through Samba"
[ "$(ashore "ls $token/proj/deck/*" | awk '/^  [a-z]/ { print $1 }' | sort | xargs)" = "old plan" ] || shows "Samba lists: $(ashore "ls $token/proj/deck/*")"
ashore "get $token/PROJ/Hull.DWG -" | grep -q "first hull.dwg" || shows "another spelling finds nothing"
# With a token, Samba 4.17 looks for the folders on the way in the present.
ashore "get .hawser/past/$first/proj/deck/old/sketch -" | grep -q "first deck/old/sketch" || shows "the past cannot be browsed through Samba"
ashore "put $T/was $token/proj/hull.dwg" | grep -q NT_STATUS || shows "a save into the past was accepted"
ashore "del $token/proj/same" >/dev/null
[ "$(cat "$B/proj/hull.dwg" "$B/proj/same" | xargs)" = "second first same" ] || shows "a change to the past has hit the present"
ashore ls | grep -q hawser && shows "the share lists bookkeeping"

settle
must lab cut skarv
must mkdir -m 700 "$S/closed"
must save "$S/closed/secret" x
echo "bob's" >"$T/bobs"
must bob "put $T/bobs proj/hull.dwg"
must save "$B/proj/hull.dwg" third
says() { bob "get .hawser/status.txt -" | tr -d '\r' | grep -A1 "$1" | grep -q "$2"; }
within 60 says "your saves" proj/hull.dwg || shows "a save at sea is not listed: $(bob "get .hawser/status.txt -")"
bob "get .hawser/status.txt -" | grep -q secret && shows "status.txt names a file in a closed folder"
within 60 grep -q closed/secret "$S/.hawser/status.txt" || shows "status.txt does not tell root of its save"
must lab heal skarv
settle
{ within 60 says "your saves" "(0)" && within 60 says Conflicts proj/hull.dwg; } || shows "status.txt says: $(bob "get .hawser/status.txt -")"
logged
both=$S/.hawser/past/$(name_of "$SECOND")/proj
[ "$(cat "$both/hull.dwg" "$both/hull (from skarv"*)" = $'third\nbob\'s' ] || shows "the past lacks a side of the conflict"
holds
