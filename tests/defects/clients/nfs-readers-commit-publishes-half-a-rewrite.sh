#!/bin/bash
# Harm: wrong answer
# Promise: P52, P10
# Needs: plain use, through NFS
# Story: What is left of readers-fsync-publishes-half-a-rewrite. One workstation is half-way through overwriting a drawing. Another user, who has only
#   opened it to read, syncs it on another workstation. The other site then shows the half under the real name. In the control the reader does not sync.
# Cause: Not traced. Likely crates/fs/src/open/finishing.rs: the server is one process for all clients, and may commit through the writer's own descriptor.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must chmod 777 "$B"
for mode in 644 666; do
    must save "$B/hull$mode" "the last whole drawing"
    must chown 7001:7000 "$B/hull$mode"
    must chmod $mode "$B/hull$mode"
done
settle
serve_nfs /ships
sync="reader.call('fsync', seen)"
! control || sync=pass
must by 7001 "reader = Workstation('127.0.0.1', '/ships', 7002)
for path in '/hull644', '/hull666':
    nfs.call('write', nfs.open(path, os.O_WRONLY), ctypes.c_uint64(4), 'HALF')
    seen = reader.open(path); $sync"
! within 8 grep -q HALF "$S"/hull{644,666} || shows "skarv reads '$(grep HALF "$S"/hull*)' while the writer is at work"
holds
