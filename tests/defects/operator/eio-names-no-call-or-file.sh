#!/bin/bash
# Harm: an error that nobody can trace
# Needs: one node of three is paused for over 10 s
# Story: A program loses its lock while its node is paused, and then gets `EIO`. The node's log must say in which call, and for which inode.
#   In the control there is no pause, and no such line.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/plan" old
ino=$(stat -c %i "$A/plan")
program writer
must does writer "import fcntl; plan = os.open('$A/plan', os.O_RDWR); fcntl.flock(plan, fcntl.LOCK_EX)"
if control; then
    must does writer "os.write(plan, b'new')"
    ! grep -q "gets EIO" "$(log bergen-3)" || shows "the log has an EIO that no program got"
    holds
fi
must lab pause bergen-3
must flock -w 60 "$B/plan" sh -c "echo other >'$B/plan'"
must lab resume bergen-3
is_refused() { ! does writer "os.write(plan, b'new')"; }
must within 30 is_refused
within 5 grep -q "a program gets EIO call=\"write\" ino=$ino\$" "$(log bergen-3)" || shows "the log does not name the call and the inode"
holds
