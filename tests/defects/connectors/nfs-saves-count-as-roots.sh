#!/bin/bash
# Harm: wrong answer; a restore exits 0 and leaves the damage
# Promise: P82 (`history` names who saved each version), P86; `restore --at --by` undoes one user's changes (history.md)
# Needs: plain use, NFS-Ganesha
# Story: Ransomware at Ola's workstation overwrites a drawing through NFS. The log says that root saved it, and
#   `hawser restore --at ... --by ola` finds nothing to undo, and succeeds.
# Cause: a save is by the user who opened the handle (`unsaved.uid = handle.uid` in crates/fs/src/open/writing.rs), and Ganesha opens existing files as root.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
ganesha=$!
must install -d -m 777 "$B/hulls"
must save "$B/hulls/hull.dwg" drawing
must chmod 666 "$B/hulls/hull.dwg"
settle
sleep 1.1; before=$(date -u '+%F %T UTC'); sleep 1.1

if control; then must as 7001 sh -c "echo encrypted >'$B/hulls/hull.dwg'"; else must by 7001 "nfs.save('/hulls/hull.dwg', 'encrypted', 0)"; fi
settle
said=$(on bergen-1 log "$B/hulls" 2>&1 | grep saved)
# Its descriptor would refuse the restore: see nfs-save-blocks-restore.
must kill -9 "$ganesha"
must within 30 have_ended "$ganesha"
is_not_held_up() { on bergen-1 restore "$B/hulls" --at "$before" --by 7001 --yes >"$T/said" 2>&1; echo $? >"$T/status"; ! grep -q 'is writing to it' "$T/said"; }
within 30 is_not_held_up
status=$(cat "$T/status")
[[ $said == *" root at "* ]] && shows "the log says '$said'. The restore exits with $status, and the drawing reads '$(cat "$B/hulls/hull.dwg")'"
grep -q drawing "$B/hulls/hull.dwg" || shows "the restore exits with $status, and has not undone the save"
holds
