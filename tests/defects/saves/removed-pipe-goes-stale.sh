#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A script makes a named pipe in the tree, opens it and removes the name, as scripts do. Other programs look at some thousand files meanwhile. Then `fstat` on
#   the pipe fails with ESTALE, and so does `cat <&3`. So does an O_PATH descriptor (Samba uses those) of a file that has been removed or replaced. Breaks P6.
# Cause: the kernel opens neither through the node. crates/fs/src/file_system.rs, `item`, keeps an inode that has lost its name only in `found`, which holds the last
#   4,096 lookups, and not until the kernel forgets it.
. "$(dirname "$0")/../lib.sh"

init_lone_node
start_lone_node || untried "no node"
must within 20 mountpoint -q "$M"
must mkfifo "$M/pipe"
exec 3<>"$M/pipe"
control || must rm "$M/pipe"
must timeout 600 python3 -c 'import os, sys, concurrent.futures as f
list(f.ThreadPoolExecutor(16).map(lambda n: os.mkdir(f"{sys.argv[1]}/{n % 16}-{n}"), range(8500)))' "$M"
said=$(timeout 20 stat - 2>&1 <&3) || shows "$said"
holds
