#!/bin/bash
# Harm: wrong bytes. A file becomes a mixture of an old version, zeros and a job's output, and every call succeeds.
# Promise: P10, P83 (a restore is refused while the file is written)
# Needs: plain use, NFS-Ganesha
# Story: A job on a workstation writes a file, syncs, and writes on through the same descriptor. Between two of its writes somebody
#   restores an earlier version. That is not refused, and the job's next write lands behind the old bytes. In the control nobody restores.
# Cause: crates/fs/src/locks/claims.rs. `Use::NfsWrite` refuses no restore, whether or not the workstation has closed the file,
#   and the restore then writes in place, under the workstation's descriptor.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must install -d -m 777 "$B/survey"
must install -m 666 <(echo old) "$B/survey/track"
settle
version=$(on bergen-1 history "$B/survey/track" | awk '/current/ { print $1 }')
beside by 7001 "import time
file = nfs.open('/survey/track', os.O_WRONLY | os.O_TRUNC)
nfs.call('write', file, ctypes.c_uint64(11), 'first-line;'); nfs.call('fsync', file)
open('$T/synced', 'w').close()
while not os.path.exists('$T/go'): time.sleep(0.1)
nfs.call('write', file, ctypes.c_uint64(12), 'second-line;'); nfs.call('close', file)"
job=$!
must within 30 test -e "$T/synced"
control || within 8 on bergen-1 restore "$B/survey/track" --version "$version"
touch "$T/go"
wait "$job"
settle
now=$(cat -v "$B/survey/track")
[ "$now" = old ] || [ "$now" = 'first-line;second-line;' ] || shows "the file holds $now"
holds
