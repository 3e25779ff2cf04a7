#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Scripts on two nodes have a directory open, and neither has locked it. The one that opened it first is refused the lock, if it does not wait.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must mkdir "$(mnt bergen-1)/project"
exec 3<"$(mnt bergen-1)/project" 4<"$(mnt bergen-2)/project"
flock -n 3; status=$?
exec 3<&- 4<&-
[ $status = 0 ] || shows "a lock that nobody holds was refused"
holds
