#!/bin/bash
# Harm: wrong answer
# Promise: P52, P10
# Needs: plain use, through NFS
# Story: What is left of readers-fsync-publishes-half-a-rewrite. One workstation is half-way through overwriting a drawing. Another user, who may only
#   read it, syncs it on another workstation. The other site then shows the half under the real name. In the control the reader does not sync.
# Cause: Not traced. Likely crates/fs/src/open/finishing.rs: the server is one process for all clients, and may commit through the writer's own descriptor.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/hull1" "the last whole drawing"
must chmod 777 "$B"
must chown 7001:7000 "$B/hull1"
must chmod 644 "$B/hull1"
settle
serve_nfs /ships
sync="reader.call('fsync', seen)"
! control || sync=pass
must by 7001 "nfs.call('write', nfs.open('/hull1', os.O_WRONLY), ctypes.c_uint64(4), 'HALF')
reader = Workstation('127.0.0.1', '/ships', 7002); seen = reader.open('/hull1'); $sync"
! within 8 grep -q HALF "$S/hull1" || shows "skarv reads '$(cat "$S/hull1")' while the writer is at work"
holds
