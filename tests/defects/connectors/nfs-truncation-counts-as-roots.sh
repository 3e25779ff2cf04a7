#!/bin/bash
# Harm: the history names root for a file that a workstation's user has emptied, and a restore by that user exits 0 and undoes nothing.
# Promise: history.md (who changed what; `--by`)
# Needs: plain use, NFS-Ganesha
# Story: A workstation opens a drawing with O_TRUNC and closes it. `truncate` and `ftruncate` do likewise. In the control it also writes.
# Cause: crates/fs/src/open/handles.rs, `author`, learns the user only from a write.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must install -d -m 777 "$B/hulls"
must save "$B/hulls/hull.dwg" drawing
must chmod 666 "$B/hulls/hull.dwg"
settle
sleep 1.1; before=$(date -u '+%F %T UTC'); sleep 1.1
if control; then
    must by 7001 "nfs.save('/hulls/hull.dwg', 'junk')"
else
    must by 7001 "nfs.call('close', nfs.open('/hulls/hull.dwg', os.O_WRONLY | os.O_TRUNC))"
fi
saved() { on bergen-1 log "$B/hulls" | grep saved; }
must within 40 saved
must on bergen-1 restore "$B/hulls" --at "$before" --by 7001 --yes
grep -q drawing "$B/hulls/hull.dwg" || shows "the restore exited 0 and undid nothing. The log says: $(saved)"
holds
