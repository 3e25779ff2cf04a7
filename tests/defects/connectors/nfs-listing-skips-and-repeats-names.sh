#!/bin/bash
# Harm: wrong answer
# Promise: P60 (a listing shows the directory as it was at its first `readdir`), P8, P19, P59
# Needs: plain use, NFS-Ganesha
# Story: A folder has 600 drawings that nobody touches, and a job makes scratch files beside them. A workstation's listing has dozens of the drawings
#   twice, with no error, and leaves as many out while such files are removed. So `cp -r`, `tar` or `rsync --delete` there would lose them.
# Cause: crates/fs/src/names/listing.rs: an offset is a position in one handle's snapshot. Ganesha opens the directory anew for each READDIR
#   and seeks to the last offset, which then counts in another snapshot. On ext4 an offset stands for a name.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must mkdir "$B"/{hulls,decks}
must touch "$B"/{hulls,decks}/frame-{1000..1599}
control || beside python3 -c 'import sys, time
for count in range(3000):
    open(f"{sys.argv[1]}/a-scratch-{count}", "w").close()
    time.sleep(0.01)' "$B/hulls"
control || beside python3 -c 'import os, sys
names = [f"{sys.argv[1]}/a-scratch-{count}" for count in range(20)]
while True:
    for name in names: open(name, "w").close()
    for name in names: os.unlink(name)' "$B/decks"

must by 7001 "
LIBRARY.nfs_readdir.restype = ctypes.POINTER(ctypes.c_char_p * 2)
for path in ['/hulls', '/decks'] * 5:
    folder, names = ctypes.c_void_p(), []
    try: nfs.call('opendir', path, ctypes.byref(folder))
    except OSError as error: print('a listing lacks everything:', error); continue
    while entry := LIBRARY.nfs_readdir(nfs.context, folder): names.append(entry.contents[1])
    names = [name for name in names if name.startswith(b'frame')]
    if len(names) != 600 or len(set(names)) != 600: print('a listing lacks', 600 - len(set(names)), 'drawings and repeats', len(names) - len(set(names)))"
grep -q lacks "$T/must.out" && shows "$(head -n 1 "$T/must.out")"
holds
