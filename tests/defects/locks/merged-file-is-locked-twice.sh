#!/bin/bash
# Harm: lost data
# Needs: two sites that put equal files under one name
# Story: Bergen copies a template into a new directory, and a program opens a file in it. The vessel meanwhile renames the template's own
#   directory to that name, and the equal files merge. A second program on Bergen's node opens the file. Both now get an exclusive lock
#   at once, each adds one to the count, and it is 1. It is the same with fcntl locks, and SQLite's.
# Cause: the merged file goes by the lesser of its numbers, while the first descriptor keeps the greater, and locks go by number.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/template"
must save "$B/template/count" 0
settle
must lab cut skarv
must mv "$S/template" "$S/h-310"
must cp -r "$B/template" "$B/h-310"
open="import fcntl; file = os.open('$B/h-310/count', os.O_RDWR)"
program one; program two
control || must does one "$open"
must lab heal
settle
! control || must does one "$open"
must does two "$open"

take="fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB); count = int(os.pread(file, 9, 0))"
add="os.pwrite(file, b'%d' % (count + 1), 0); os.fsync(file); os.close(file)"
must does one "$take"
does two "$take" >/dev/null && shows "both have the exclusive lock"
must does one "$add"
must within 10 does two "$take"
must does two "$add"
[ "$(cat "$B/h-310/count")" = 2 ] || shows "after two additions the count is $(cat "$B/h-310/count")"
holds
