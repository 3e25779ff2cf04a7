#!/bin/bash
# Harm: the history names root for a file that a workstation's user has emptied, and a restore by that user exits 0 and undoes nothing.
# Promise: history.md (who changed what; `--by`)
# Needs: plain use, NFS-Ganesha
# Story: A workstation opens a drawing with O_TRUNC and closes it. `truncate` and `ftruncate` do likewise. In the control it also writes.
# Cause: crates/fs/src/open/handles.rs, `author`, learns the user only from a write.
# shellcheck source=tests/defects/lib.sh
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
! saved | grep root || shows "the log blames root"
restore() { on bergen-1 restore "$B/hulls" --at "$before" --by "$1" --yes; }
if control; then
    must restore 7001
else
    # Ganesha does not say who has asked. So the restore must name the file, and say how to undo that too.
    refused "hull.dwg.*--by '\(unknown\)'" restore 7001 || shows "the restore exited 0 and undid nothing. The log says: $(saved)"
    must restore '(unknown)'
fi
grep -q drawing "$B/hulls/hull.dwg" || shows "the restore has undone nothing. The log says: $(saved)"
holds
