#!/bin/bash
# Harm: wrong answer
# Promise: P62 (`getcwd` works after a move on the same node), P59
# Needs: plain use, NFS-Ganesha
# Story: A workstation lists a folder. Meanwhile a job on the server's node moves the directory that it stands in out of that folder. The move has returned,
#   but `getcwd` then fails with ENOENT. In the control the workstation lists another folder.
# Cause: crates/fs/src/names/mod.rs answers Ganesha's lookup of the old name from its listing (`as_listed_for`). A directory has one dentry,
#   so the kernel likely moves that back, for every process on the machine, and then drops it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must mkdir -p "$B/done" "$B"/{hulls,decks}/job-{1..150}
listed=/hulls
! control || listed=/decks
beside by 7001 "
while not os.path.exists('$T/end'):
    try: nfs.call('opendir', '$listed', ctypes.byref(ctypes.c_void_p()))
    except OSError: pass
    open('$T/listing', 'w').close()"
must within 60 test -e "$T/listing"
must python3 -c 'import os, sys, time
for n in range(1, 151):
    old, new = (f"{sys.argv[1]}/{folder}/job-{n}" for folder in ("hulls", "done"))
    os.chdir(old); os.rename(old, new); time.sleep(0.05)
    try: here = os.getcwd()
    except OSError as error: here = error
    if here != new: print("wrong:", here)' "$B"
touch "$T/end"
wrong=$(grep -c wrong "$T/must.out") && shows "after $wrong of 150 moves to done/, getcwd was $(head -n 1 "$T/must.out")"
holds
