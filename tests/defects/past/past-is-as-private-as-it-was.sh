#!/bin/bash
# Harm: a leak, or another user's work changed
# Needs: two users
# Story: Kari had a private folder and a private file. She has cleaned and opened both. Neither the log nor a restore tells Ola what
#   was there, and he cannot put back what he could not change. Kari can.
# shellcheck source=/dev/null disable=SC2016
. "$(dirname "$0")/../lib.sh"
init_lone_node
must start_lone_node
must install -d -m 1777 "$M/all"
cd "$M/all" || exit 2
must as 7002 bash -ec 'mkdir -m 700 hers; echo secret >hers/secret-name; echo secret >hers/sheet
    echo secret >memo; chmod 600 memo; echo first >notice; echo same >rules'
must "$HAWSER" log
before=$(date -u +%FT%TZ)
sleep 1.1
must as 7002 bash -ec 'rm hers/secret-name; for f in hers/sheet memo notice; do echo clean >"$f"; done'
must "$HAWSER" log
must as 7002 bash -ec 'chmod 777 hers; chmod 666 memo hers/sheet'
must "$HAWSER" log

{
    as 7001 "$HAWSER" log
    for path in . hers hers/sheet memo; do
        as 7001 "$HAWSER" restore "$path" --at "$before" --to "copy-${path//\//-}" --yes
    done
    for path in hers hers/sheet memo notice; do
        as 7001 "$HAWSER" restore "$path" --at "$before" --yes && echo "secret: $path is said to be restored"
    done
    as 7001 grep -rs "" .
    as 7001 find .
} >"$T/seen" 2>&1
! grep secret "$T/seen" || shows "Ola learns too much"
grep -q 'user 7002 at one  saved all/notice' "$T/seen" || shows "he is not told of a public change"
[ "$(cat notice copy-./rules)" = $'clean\nsame' ] || shows "he changed her notice, or got no copy of what he can read"

must "$HAWSER" restore hers/sheet --at "$before" --yes
! as 7001 cat hers/sheet || shows "root's restore of one file opens it to everybody"
must as 7002 "$HAWSER" restore . --at "$before" --by 7002 --yes
[ "$(cat hers/secret-name memo notice; stat -c %a hers memo)" = $'secret\nsecret\nfirst\n700\n600' ] || shows "Kari's restore is wrong"

for wrong in "--at yesterday-ish" "--at 2999-01-01" "--at 1h --site nowhere" "--at 1h --by nobody-at-all"; do
    read -ra words <<<"$wrong"
    ! "$HAWSER" restore . "${words[@]}" --yes || shows "it accepts $wrong"
done
! "$HAWSER" restore never-there --at 1h --yes || shows "it restores what never was"
for time in "$before" "2020-01-04 10:30" "2020-01-04 10:33:25 UTC" 2020-01-04 2020-01-04T10:30:00+01:00 "2h ago"; do
    "$HAWSER" log memo --since "$time" | grep -q 'saved all/memo' || shows "it does not understand $time"
done
holds
