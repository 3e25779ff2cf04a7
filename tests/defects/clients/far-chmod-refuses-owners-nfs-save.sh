#!/bin/bash
# Harm: a save is refused, though the disk has room and its user has every right
# Promise: P6, P69
# Needs: no fault
# Story: A workstation is writing its user's own file through NFS. Another site runs `chmod o-w` on it. The owner's `fsync` gets `EACCES`. The control has no chmod.
# Cause: `is_closed_ahead` in crates/fs/src/open/opening.rs refuses the NFS server if the incoming mode takes a right from anybody, and the owner's own writes keep that mode incoming.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
serve_nfs /ships
must mkdir -m 777 "$B/hull"
must save "$B/hull/model" old
must chown 7001:7000 "$B/hull/model"
must chmod 666 "$B/hull/model"
settle
workstation() {
    by 7001 "import time
file = nfs.open('/hull/model', os.O_WRONLY)
nfs.call('write', file, ctypes.c_uint64(4), 'new ')
while not os.path.exists('$T/go'): time.sleep(0.1)
nfs.call('write', file, ctypes.c_uint64(5), 'model'); nfs.call('fsync', file); nfs.call('close', file)" 2>"$T/said"
}
beside workstation
writer=$!
# The node makes the first part durable after 20 s.
sleep 25
control || must as 7001 chmod o-w "$S/hull/model"
sleep 6
touch "$T/go"
wait "$writer" && holds
grep -q "Permission denied" "$T/said" || untried "$(tail -n 1 "$T/said")"
shows "the owner's save of a file with mode $(stat -c %a "$B/hull/model") failed: $(tail -n 1 "$T/said")"
