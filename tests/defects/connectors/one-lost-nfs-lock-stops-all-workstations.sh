#!/bin/bash
# Harm: saves are refused with room on the disk
# Promise: P66 (other programs go on), P6
# Needs: NFS-Ganesha on a site of three nodes, and a pause of over 10 s
# Story: Kari's workstation has a lock on one file when the node is paused. Afterwards every change from every workstation fails with EIO,
#   in any file, for as long as she keeps hers open. Nothing tells her of it.
# Cause: crates/fs/src/locks/lost.rs stops the whole process that held the lock, and Ganesha is one process for all users and machines.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-1)
serve_nfs /ships
must install -d -m 777 "$B/hulls"
for file in karis olas; do must save "$B/hulls/$file" old; must chmod 666 "$B/hulls/$file"; done
beside by 7001 "file = nfs.open('/hulls/karis', os.O_RDWR)
if not '${CONTROL:-}': nfs.call('lockf', file, 0, ctypes.c_uint64(1))
open('$T/opened', 'w').close()
import time
while os.path.exists('$T/opened'): time.sleep(0.1)"
must within 20 test -e "$T/opened"
must by 7002 "nfs.save('/hulls/olas', 'one', 0)"

must lab pause bergen-1
sleep 14
must lab resume bergen-1
must save "$B/hulls/on-the-mount" works
sleep 2
within 10 by 7002 "nfs.save('/hulls/olas', 'two', 0)" ||
    shows "Ola, who had no lock, cannot save: $(by 7002 "nfs.save('/hulls/olas', 'two', 0)" 2>&1 | tail -n 1)"
holds
