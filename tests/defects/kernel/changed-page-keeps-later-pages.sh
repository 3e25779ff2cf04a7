#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A program has mapped a file, read all of it, and stored into a few pages. Its node is paused, and another saves over the rest. The kernel keeps
#   the old pages for as long as the pause lasts. Breaks P8. How soon they go is for paused-node-maps-old-version.
# Cause: dropping stopped at the first changed page, which only the node can take.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
as_service bergen-3
node=$!
must dd if=/dev/zero of="$(mnt bergen-2)/survey" bs=4096 count=200 conv=fsync
program viewer
must does viewer "
libc = ctypes.CDLL(None)
pages = mmap.mmap(os.open('$(mnt bergen-3)/survey', os.O_RDWR), 0); pages[:]
def cached():
    found = (ctypes.c_ubyte * 200)(); assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(pages)), 200 * 4096, found) == 0
    return {page for page in range(200) if found[page] & 1}
changed = {0, 1, 2, 70, 130}
for page in changed: pages[page * 4096] = 7"
must kill -STOP "$node"
printf new | must dd of="$(mnt bergen-2)/survey" bs=4096 seek=199 conv=notrunc,fsync
within 15 does viewer "assert cached() <= changed" || { kill -CONT "$node"; shows "a mapping on the paused node has old pages"; }
must kill -CONT "$node"
does viewer "assert pages[199 * 4096:][:3] == b'new'" || shows "after the pause the mapping has the old version"
must does viewer "pages.flush()"
does viewer "
saved = open('$(mnt bergen-1)/survey', 'rb').read()
assert all(saved[page * 4096] == 7 for page in changed) and saved[199 * 4096:][:3] == b'new'" || shows "a store or the save is lost"
holds
