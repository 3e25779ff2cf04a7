#!/bin/bash
# Harm: a valid call is refused
# Promise: P6, P60
# Needs: plain use, NFS-Ganesha
# Story: Like nfs-listing-of-busy-folder-fails, but the job is on another node, and also moves and removes directories and files with bytes.
#   In the control it only makes them.
# Cause: Ganesha looks up each name that it has been given, and fails the whole listing if one has gone.
#   `as_listed_for` in crates/fs/src/names/listing.rs cannot answer for a directory that has moved.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-2)
serve_nfs /ships
must mkdir "$B/hulls" "$B/done"
beside python3 -c 'import itertools, os, sys, time
os.chdir(sys.argv[1])
for new in range(50) if sys.argv[2] else itertools.count():
    os.mkdir(f"removed-{new}"); os.mkdir(f"moved-{new}")
    with open(f"file-{new}", "w") as file: file.write(str(new))
    if new == 20: os.mkdir("begun")
    if (old := new - 20) >= 0 and not sys.argv[2]:
        os.rmdir(f"removed-{old}"); os.rename(f"moved-{old}", f"../done/{old}"); os.rename(f"file-{old}", "last")
    time.sleep(0.01)' "$B/hulls" "${CONTROL:-}"
must within 90 test -e "$B/hulls/begun"

must by 7001 "
for _ in range(30):
    try: nfs.call('opendir', '/hulls', ctypes.byref(ctypes.c_void_p()))
    except OSError as error: print('failed:', error)"
failed=$(grep -c failed "$T/must.out") && shows "$failed of 30 listings $(head -n 1 "$T/must.out")"
holds
