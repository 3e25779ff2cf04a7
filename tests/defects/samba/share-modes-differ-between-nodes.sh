#!/bin/bash
# Harm: lost data, and needless refusals
# Needs: Samba on two nodes
# Story: One client holds a file, a stream, a folder or a folder's stream open, and a second opens it too. Through another node it must be refused
#   whatever one server refuses, and besides only where both may change it. Each stream has been written before.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
M=$(mnt skarv-1)
must save "$M/hull" old
must mkdir "$M/plans"
must lab share skarv
windows_client
client_does "from concurrent.futures import ThreadPoolExecutor
from itertools import product
holder = Client('10.42.1.1')
for name in 'hull:notes', 'plans:tag':
    file = holder.open(name, WRITE, disposition=5); holder.write(file, b'old'); holder.close(file)
ATTRIBUTES = 0x80
pairs = [((READ, 1), (READ, 1)), ((READ, 0), (READ, 7)), ((READ, 1), (WRITE, 7)), ((READ, 3), (WRITE, 1)), ((WRITE, 1), (READ, 1)),
    ((WRITE, 1), (READ, 3)), ((WRITE, 7), (WRITE, 7)), ((READ, 3), (DELETE, 7)), ((READ, 7), (DELETE, 7)), ((WRITE, 0), (ATTRIBUTES, 0))]
def compare(name):
    holder, near, far = Client('10.42.1.1'), Client('10.42.1.1'), Client('10.42.1.2')
    for (access, share), (wanted, shared) in pairs:
        held = holder.open(name, access, share=share)
        here, there = (fails(SHARING_VIOLATION, lambda: it.close(it.open(name, wanted, share=shared))) for it in (near, far))
        holder.close(held)
        both_change = access == wanted == WRITE and name != 'plans'
        assert there == (here or both_change), (name, hex(access), share, hex(wanted), shared, here, there)
with ThreadPoolExecutor() as pool:
    for names in ('hull', 'plans'), ('hull:notes', 'plans:tag'): list(pool.map(compare, names))
far = Client('10.42.1.2')
notes = holder.open('hull:notes', WRITE, share=1)
far.close(far.open('hull:other', WRITE, share=0, disposition=5))
assert fails(SHARING_VIOLATION, lambda: far.open('hull', DELETE)), 'the file can be deleted'
assert fails(SHARING_VIOLATION, lambda: far.open('hull', WRITE, disposition=5)), 'the file can be overwritten'" || shows "the two nodes differ from one"
holds
