#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: Programs on two nodes of one site claim files by making an attribute with XATTR_CREATE, and both succeed on one file. docs/semantics.md
#   admits it. Breaks docs/site.md: a site's nodes "behave as one machine".
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must sh -c "cd '$(mnt bergen-1)' && touch \$(seq 300)"
other=bergen-2; ! control || other=bergen-1
twice=$(timeout 120 python3 - "$(mnt bergen-1)" "$(mnt $other)" <<'P'
import os, sys
from concurrent.futures import ThreadPoolExecutor
def claim(path):
    try: os.setxattr(path, "user.claim", path.encode(), os.XATTR_CREATE); return 1
    except FileExistsError: return 0
with ThreadPoolExecutor(2) as pool:
    print(sum(sum(pool.map(claim, [f"{mount}/{n}" for mount in sys.argv[1:]])) != 1 for n in range(1, 301)))
P
) || untried "the claims failed"
[ "$twice" = 0 ] || shows "$twice of 300 files were claimed twice"
holds
