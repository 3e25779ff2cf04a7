#!/bin/bash
# Harm: a save stays at its site
# Promise: P17; docs/semantics.md: "Other sites see a file after an `fsync`"
# Needs: plain use, through NFS
# Story: The other side of nfs-readers-commit-publishes-half-a-rewrite. The writer's own sync must send the drawing on, though it stays open.
#   In the control no reader has synced it before.
# Cause: `committed_part` in crates/fs/src/nfs.rs relies on the server writing and committing as the user.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/hull1" "old drawing"
must chmod 777 "$B"
must chown 7001:7000 "$B/hull1"
must chmod 644 "$B/hull1"
serve_nfs /ships
sync="reader.call('fsync', reader.open('/hull1'))"
! control || sync=pass
must by 7001 "file = nfs.open('/hull1', os.O_WRONLY); nfs.call('write', file, ctypes.c_uint64(3), 'new')
reader = Workstation('127.0.0.1', '/ships', 7002); $sync
nfs.call('fsync', file)"
within 40 grep -q new "$S/hull1" || shows "skarv still reads '$(cat "$S/hull1")'"
holds
