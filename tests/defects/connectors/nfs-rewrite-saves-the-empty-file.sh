#!/bin/bash
# Harm: an empty file takes a whole one's name at every site
# Promise: P52, P10 (no passing empty file); a rewrite that a quota refuses leaves the old version (monitoring.md, Quotas)
# Needs: plain use, NFS-Ganesha
# Story: A workstation opens a drawing with O_TRUNC, and its program takes some seconds before it writes. The vessel shows the drawing empty meanwhile.
#   If the write never comes, or a quota or a full disk refuses it, the drawing stays empty everywhere. On the mount the old version stays.
# Cause: Ganesha truncates through a descriptor that it closes at once, while its client's open stays. That close is taken for a finished save
#   of an empty file (crates/fs/src/open/closing.rs).
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must mkdir "$B/hulls"
must save "$B/hulls/hull.dwg" whole
must chmod 666 "$B/hulls/hull.dwg"
serve_nfs /ships
# libnfs cannot truncate at a workstation's very first open.
must by 7001 "nfs.read('/hulls/hull.dwg')"
settle

if control; then
    beside sh -c "exec >'$B/hulls/hull.dwg'; : >'$T/opened'; exec sleep 30"
else
    beside by 7001 "nfs.open('/hulls/hull.dwg', os.O_WRONLY | os.O_TRUNC); open('$T/opened', 'w').close()
import time
while os.path.exists('$T/opened'): time.sleep(0.1)"
fi
must within 20 test -e "$T/opened"
within 10 test ! -s "$S/hulls/hull.dwg" && shows "the vessel shows the drawing empty, though its program has neither written, synced nor closed it. Files: $(ls -m "$S/hulls")"
holds
