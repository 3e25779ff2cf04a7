#!/bin/bash
# Harm: wrong answer
# Needs: two sites that put equal files under one name
# Story: Two programs on one node have a merged file open, under its two numbers. Each writes, and closes a duplicate. The first then calls
#   fsync and closes. Other sites must see a file after an fsync, but this one stays at the site for as long as the second program runs.
# Cause: the second's save has given the first's hold its own number (crates/tree/src/local/save.rs), and `release` in hold.rs now leaves that.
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

must does one "os.pwrite(file, b'1', 0); os.close(os.dup(file))"
must does two "os.pwrite(file, b'2', 1); os.close(os.dup(file)); os.pwrite(file, b'3', 2); os.close(os.dup(file))"
must does one "os.fsync(file); os.close(file)"
ON_S=10 on bergen-1 wait >/dev/null 2>&1; waited=$?
within 25 grep -q 1 "$S/h-310/count" || shows "25 s after the fsync the vessel has $(cat "$S/h-310/count"), and \`hawser wait\` ended with $waited"
holds
