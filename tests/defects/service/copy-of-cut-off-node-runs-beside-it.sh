#!/bin/bash
# Harm: wrong answer
# Promise: P13 (locks exclude each other), P8.
# Needs: a node that is out of reach, and a copy of its disk that is started meanwhile
# Story: One node of three is cut off, and its backup is started on a spare machine. The cut heals, and both ran as that node: a program on the copy lost its lock,
#   and reads on the original were old. The earlier start must stop, say why, and not start again while the copy runs. The control starts no copy.
# Cause: the site knew a node by its id alone.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up <<'END'
[[site]]
name = "bergen"
nodes = 3
spares = 1
END
A=$(mnt bergen-1) B=$(mnt bergen-2)
must save "$A/hull.dwg" 0
must save "$A/parts.db" 0
must lab stop bergen-1
must cp -a "$(data bergen-1)" "$T/backup"
must lab start bergen-1
must save "$A/hull.dwg" 1
must lab cut bergen-1
control && { must lab heal; must save "$A/hull.dwg" 2; holds; }

trap '[ -z "${trial:-}" ] || kill "$trial" 2>/dev/null; umount -l "$T/trial" 2>/dev/null; finish' EXIT
beside "$HAWSER" lab exec bergen-4 "$HAWSER" serve --data "$T/backup" --mount "$T/trial" --listen 10.42.1.4:7400 >"$T/trial.log" 2>&1
trial=$!
must within 90 grep -qx 1 "$T/trial/hull.dwg"
program holder
must does holder "import fcntl; f = os.open('$T/trial/parts.db', os.O_RDWR); fcntl.flock(f, fcntl.LOCK_EX)"
must lab heal

within 60 grep -q "has taken its place" "$(log bergen-1)" || shows "the original runs on beside the copy"
is_unmounted() { ! grep -qF " $A " /proc/mounts; }
within 60 is_unmounted || shows "the original is still mounted"
is_refused() { timeout 20 "$HAWSER" lab exec bergen-1 "$HAWSER" serve --data "$(data bergen-1)" --mount "$A" 2>&1 | grep -q "running at 10.42.1.4"; }
within 30 is_refused || shows "the original starts again while the copy runs"
timeout 20 flock -n "$B/parts.db" true && shows "two programs held one lock"
does holder "os.write(f, b'1'); os.fsync(f); os.close(f)" || shows "the holder's save failed"
must save "$B/hull.dwg" 2
[ "$(timeout 60 cat "$T/trial/hull.dwg")" = 2 ] || shows "a read on the copy was old"

must kill "$trial"
must within 60 have_ended "$trial"
launch bergen-1
within 90 grep -qx 2 "$A/hull.dwg" || shows "the original does not take its place back once the copy has stopped"
holds
