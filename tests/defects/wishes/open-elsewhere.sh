#!/bin/bash
# Harm: needless conflicts
# Needs: ordinary use
# Story: People on a vessel edit files, by a handle, a lock, a lock file and vim. The office must know of each, but not of a reader or a log, and a user must
#   not be told of a name in a closed folder. No notice is logged. One ends with its program, by an administrator's word, with its node or with its link.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv:3
B=$(mnt bergen-1) S=$(mnt skarv-2)
must mkdir -m 700 "$S/closed"
for name in held locked hull.dwg document.docx notes.txt read log closed/bid; do must save "$S/$name" x; done
settle
listed() { "$@" in-use --data "$(data bergen-1)" | cut -d: -f1 | xargs; }
lists() { [ "$(listed "$HAWSER")" = "$*" ]; }
expect() { within 90 lists "$@" || shows "bergen lists '$(listed "$HAWSER")', and not '$*'"; }
csn() { on bergen-1 status --json | grep committed_csn; }

before=$(csn)
program editor
must does editor "import fcntl; os.chdir('$S')
held, bid, read, log, locked = open('held', 'r+'), open('closed/bid', 'r+'), open('read'), open('log', 'a'), open('locked')
fcntl.flock(read, fcntl.LOCK_SH); fcntl.flock(locked, fcntl.LOCK_EX)"
expect closed/bid held locked
[ "$(csn)" = "$before" ] || shows "notices have entered the log"
on bergen-1 status "$B/held" --json | python3 -c 'import json, sys
[it] = json.load(sys.stdin)["open_elsewhere"]
assert (it["site"], it["user"]) == ("skarv", "root") and it["since"]' || shows "status does not say who has it open"
on skarv-1 status "$(mnt skarv-1)/held" --json | grep -q open_elsewhere && shows "a site takes itself for elsewhere"
[ "$(listed as 7001 "$HAWSER")" = "held locked" ] || shows "a user is told of '$(listed as 7001 "$HAWSER")'"
as 7001 "$HAWSER" in-use "$B/closed/bid" && shows "a user is told of a file in a closed folder"
as 7001 "$HAWSER" in-use "$B/held" --end && shows "a user has ended a notice"

on bergen-1 in-use "$B/held" --end || shows "the notice could not be ended"
lists closed/bid locked || shows "the notice has not ended"
must lab cut skarv
expect
must lab heal skarv
expect closed/bid locked
must does editor "held.write('y'); held.close(); bid.close(); locked.close()"
expect

must save "$S/hull.dwl" kari
must save "$S/~\$cument.docx" kari
mkfifo "$T/keys"
exec 8<>"$T/keys"
beside sh -c "exec vim -u NONE -N -i NONE --not-a-term '$S/notes.txt' <'$T/keys' >/dev/null 2>&1"
expect document.docx hull.dwg notes.txt
printf ':q\n' >&8
must rm "$S/hull.dwl"
expect document.docx
must lab kill skarv-2
expect
holds
