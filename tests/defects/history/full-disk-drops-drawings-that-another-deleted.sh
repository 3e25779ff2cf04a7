#!/bin/bash
# Harm: one user, who is not root, makes the site give up the only copies of another's saved drawings.
# Promise: P32 (for seven days no user but root can make a site give up another's versions); history.md, When the bytes are not here
# Needs: plain use, a disk that fills
# Story: Alice saves twelve drawings, with fsync. A job of Carol's deletes each as it appears, and Carol then fills the disk.
#   The drawings can no longer be restored. In the control the job comes a few seconds later.
# Cause: crates/site/src/bytes/guarantee.rs, `Protection::Spooled`, lets whatever another user removed within 2 s give way to anybody.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\ndisk_mib = 400\n')
B=$(mnt bergen-1)
must install -d -m 777 "$B/hulls"
for n in $(seq 12); do
    must as 1001 dd if=/dev/urandom of="$B/hulls/$n.dwg" bs=1M count=5 conv=fsync
    control || must as 1002 rm -f "$B/hulls/$n.dwg"
done
settle
must as 1002 rm -f "$B"/hulls/*.dwg
settle
for n in $(seq 40); do as 1002 dd if=/dev/urandom of="$B/hulls/junk$n" bs=1M count=10 conv=fsync 2>/dev/null || break; done
must as 1002 rm -f "$B"/hulls/junk*
settle
gone=0
for n in $(seq 12); do
    id=$(on bergen-1 history "$B/hulls/$n.dwg" | awk '/ MB/ { print $1; exit }')
    [ -n "$id" ] || untried "$n.dwg has no history"
    on bergen-1 history "$B/hulls/$n.dwg" --cat "$id" >/dev/null 2>>"$T/said" || gone=$((gone + 1))
done
[ "$gone" = 0 ] || shows "$gone of Alice's 12 drawings are gone: $(tail -n 1 "$T/said")"
holds
