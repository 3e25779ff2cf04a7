#!/bin/bash
# Harm: wrong answer
# Promise: P6 (a call fails only if a disk is full), P60, P59. The journal of nfs-listing-skips-and-repeats-names mentions it, but no test or known issue does.
# Needs: plain use, NFS-Ganesha
# Story: A folder has 600 drawings, and a job makes and removes scratch files beside them. About half of a workstation's listings fail with ENOENT,
#   as if the folder were gone. Before commit 3d82c795 they rarely failed, but had wrong names. In the control the job removes nothing.
# Cause: probably that Ganesha looks up each name that it has been given, and fails the whole READDIR if one has gone. Each lookup is a call on the node,
#   so that takes long. `list_by_hash` in crates/fs/src/names/listing.rs now spreads the short-lived names over all of a listing's calls.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must mkdir "$B/hulls"
must touch "$B"/hulls/frame-{1000..1599}
beside python3 -c 'import os, sys, time
for count in range(3000):
    open(f"{sys.argv[1]}/a-scratch-{count}", "w").close()
    if count == 20: open(f"{sys.argv[1]}/begun", "w").close()
    if count >= 20 and not sys.argv[2]: os.unlink(f"{sys.argv[1]}/a-scratch-{count - 20}")
    time.sleep(0.01)' "$B/hulls" "${CONTROL:-}"
must within 30 test -e "$B/hulls/begun"

must by 7001 "
for _ in range(15):
    try: nfs.call('opendir', '/hulls', ctypes.byref(ctypes.c_void_p()))
    except OSError as error: print('failed:', error)"
failed=$(grep -c failed "$T/must.out") && shows "$failed of 15 listings $(head -n 1 "$T/must.out")"
holds
