#!/bin/bash
# Harm: a restore is refused, for a reason that is untrue
# Promise: P32, P83 (it is refused only while the file is written or locked)
# Needs: plain use, NFS-Ganesha
# Story: A workstation overwrites a drawing and closes it. `hawser restore` then says that somebody is writing to it, also after 100 s.
#   So what a workstation has destroyed cannot be put back, by `--version` or by `--at`.
# Cause: Ganesha keeps a descriptor for writing after its client's close. crates/fs/src/in_use/watch.rs allows for that, and the restore's check does not.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must install -d -m 777 "$B/hulls"
must save "$B/hulls/hull.dwg" drawing
must chmod 666 "$B/hulls/hull.dwg"
settle
version=$(on bergen-1 history "$B/hulls/hull.dwg" | awk '/current/ { print $1 }')
if control; then must save "$B/hulls/hull.dwg" encrypted; else must by 7001 "nfs.save('/hulls/hull.dwg', 'encrypted', 0)"; fi
settle
restore() { on bergen-1 restore "$B/hulls/hull.dwg" --version "$version"; }
within 15 restore || shows "15 s after the close: $(restore 2>&1)"
holds
