#!/bin/bash
# Harm: a restore succeeds under a workstation that is writing the file, and its next write undoes it. The restored version ends as a conflict copy.
# Promise: P83 (it is refused while the file is written); history.md, What a restore does
# Needs: plain use, NFS-Ganesha
# Story: A workstation keeps a log open, and syncs each line. Between two lines root restores an earlier version, which exits 0.
#   In the control the workstation has closed the log for good.
# Cause: crates/node/src/restore/mod.rs, `writers`, takes a file with nothing unsaved for closed. Ganesha goes on writing through its old handle.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must install -d -m 777 "$B/logs"
must save "$B/logs/survey" heading
must chmod 666 "$B/logs/survey"
settle
version=$(on bergen-1 history "$B/logs/survey" | awk '/current/ { print $1 }')
beside by 7001 "import time
file = nfs.open('/logs/survey', os.O_WRONLY)
def line(text): nfs.call('write', file, ctypes.c_uint64(len(text)), text); nfs.call('fsync', file)
line('first sounding\n'); open('$T/first', 'w')
while not os.path.exists('$T/go'): time.sleep(0.1)
line('second sounding\n'); nfs.call('close', file)"
workstation=$!
must within 30 test -e "$T/first"
if control; then touch "$T/go"; must wait "$workstation"; fi
within 8 on bergen-1 restore "$B/logs/survey" --version "$version" || holds "the restore is refused"
touch "$T/go"
must within 30 have_ended "$workstation"
settle
grep -qx heading "$B/logs/survey" || shows "the restore exited 0, and the file has: $(xargs <"$B/logs/survey")"
holds
