#!/bin/bash
# Harm: access widened
# Promise: P164, P26; through NFS, a right that a list takes from anybody on a folder above a file is refused to all (nfs.md)
# Needs: plain use, NFS-Ganesha
# Story: Alice has closed a folder to Bob by an access list, and a job of hers is busy in a folder beneath it. At a workstation,
#   Bob can then move her file out of there, and read it. While her job is idle he is refused.
# Cause: only the lookup in the closed folder stops Ganesha (`admit_workstations_into` in crates/fs/src/nfs.rs, which looks at that one folder's list).
#   While the kernel has been lent the name of the folder beneath (fuse/loans.rs), that lookup never reaches the node.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
serve_nfs /ships
must install -d -m 2777 -g 7000 "$B/p"
must as 7001 sh -ec "cd '$B/p'; umask 2; mkdir -p bids/h-204; echo secret >bids/h-204/price; setfacl -m u:7002:- bids"
as 7002 cat "$B/p/bids/h-204/price" 2>/dev/null && untried "the mount lets Bob in"
control || beside python3 -c 'import os, sys, time
os.setuid(7001)
while True: os.stat(sys.argv[1]); time.sleep(0.001)' "$B/p/bids/h-204"

takes() { by 7002 "nfs.call('rename', '/p/bids/h-204/price', '/p/mine')"; }
within 10 takes && shows "Bob has moved the file out of the closed folder, and reads: $(by 7002 "print(nfs.read('/p/mine'))")"
takes 2>&1 | grep -q PermissionError || untried "Bob failed for another reason"
holds
