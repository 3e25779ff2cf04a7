#!/bin/bash
# Harm: security
# Needs: one fault
# Story: A user keeps opening files on a node that is paused, or cut off for a moment, while another node takes the right away, by mode or by access
#   list. It was suspected that an `open` which begins after that is still let in, as in paused-node-reads-old-version.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
cat >"$T/reader.py" <<'P'
import os, sys
while True:
    is_closed = os.path.exists(sys.argv[2])
    try: os.close(os.open(sys.argv[1], os.O_RDONLY))
    except PermissionError: sys.exit(0)
    if is_closed: sys.exit(3)
P
for round in pause-mode pause-list cut-mode cut-list; do
    file=$(mnt bergen-1)/$round
    must save "$file" secret
    must setfacl -m u:7001:r,o::- "$file"
    readers=()
    for reader in 1 2 3; do beside as 7001 /usr/bin/python3 "$T/reader.py" "$(mnt bergen-3)/$round" "$T/$round"; readers+=($!); done
    sleep 1
    case $round in pause-*) must lab pause bergen-3 ;; *) must lab cut bergen-3 bergen-1; must lab cut bergen-3 bergen-2 ;; esac
    case $round in *-mode) must chmod 600 "$file" ;; *) must setfacl -m u:7001:- "$file" ;; esac
    touch "$T/$round"
    beside as 7001 /usr/bin/python3 "$T/reader.py" "$(mnt bergen-3)/$round" "$T/$round"; readers+=($!)
    sleep 0.5
    case $round in pause-*) must lab resume bergen-3 ;; *) must lab heal ;; esac
    for reader in "${readers[@]}"; do
        wait "$reader"
        case $? in 0) ;; 3) shows "an open that began after the right was taken away succeeded ($round)" ;; *) untried "a reader failed" ;; esac
    done
done
holds
