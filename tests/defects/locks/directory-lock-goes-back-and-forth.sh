#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Scripts on two nodes keep a directory open, and take its lock in turn without waiting. Each must get it when it is free, and only then. One node runs as the service.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
as_service bergen-2
must mkdir -m 700 "$(mnt bergen-1)/project"
exec 3<"$(mnt bergen-1)/project" 4<"$(mnt bergen-2)/project"
for holder in 4 3 4 3; do
    flock -n $holder || shows "a lock that nobody holds was refused"
    flock -n $((7 - holder)) && shows "two nodes hold the same exclusive lock"
    flock -u $holder
done
exec 3<&- 4<&-
holds
