#!/bin/bash
# Harm: every user's saves are refused though the tree is empty, for seven days or until root releases the history.
# Promise: P34, at the edge of what it gives up for P32; P6
# Needs: plain use, one site
# Story: One user's job puts files into a spool folder, and a service deletes each at once. The disk fills, and a third user cannot save.
#   P32 protects those files, so that save must be refused for lack of room, and must work once root has released them.
#   In the control the job deletes its files itself.
# Cause: crates/tree/src/local/last_save.rs logs each as a version that another user has deleted, and those never give way.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 400\n')
B=$(mnt bergen-1)
must install -d -m 777 "$B/spool"
remover=1002; control && remover=1001
for job in $(seq 100); do
    as 1001 dd if=/dev/urandom of="$B/spool/$job" bs=1M count=4 status=none; written=$?
    must as "$remover" rm -f "$B/spool/$job"
    [ "$written" = 0 ] || break
done
third_user_saves() { as 1004 dd if=/dev/urandom of="$B/spool/drawing" bs=1M count=10 conv=fsync status=none 2>&1; }
if ! control; then
    said=$(third_user_saves) && shows "after $job jobs a third user's save has pushed out protected versions"
    [[ $said == *"No space left"* ]] || shows "the save is refused, but not for lack of room: $said"
    settle
    must on bergen-1 retention --release --user 1001 --yes
fi
said=$(third_user_saves) || shows "after $job jobs a third user cannot save: $said"
holds
