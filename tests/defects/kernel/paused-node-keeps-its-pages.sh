#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: Programs have mapped three files: one only for reading, one for writing, and one whose descriptor has been closed. Their node is paused or
#   cut off, and another saves new versions. The kernel keeps the old pages for as long as that lasts. Breaks P8.
#   How soon they go is for paused-node-maps-old-version.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
as_service bergen-3
node=$!
HERE=$(mnt bergen-3)
program viewer
must does viewer "
libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p
def mapped(name, flags, rights):
    file = os.open('$HERE/' + name, flags)
    page = ctypes.c_void_p(libc.mmap(None, 4096, rights, mmap.MAP_SHARED, file, 0))
    if name == 'closed': os.close(file)
    return page
def is_cached(page):
    found = ctypes.c_ubyte(); assert libc.mincore(page, 4096, ctypes.byref(found)) == 0
    return found.value & 1"
saves() { for name in read written closed; do echo "$1" | must dd of="$(mnt bergen-2)/$name" conv=notrunc,fsync; done; }
has() { does viewer "assert all(ctypes.string_at(page, 3) == b'$1' for page in pages)"; }
has_no_pages() { does viewer "assert not any(map(is_cached, pages))"; }

saves 4.2
must does viewer "pages = [mapped('read', os.O_RDONLY, 1), mapped('written', os.O_RDWR, 3), mapped('closed', os.O_RDONLY, 1)]"
must has 4.2
must kill -STOP "$node"
saves 5.7
within 15 has_no_pages || { kill -CONT "$node"; shows "a mapping on the paused node has the old version"; }
must kill -CONT "$node"
has 5.7 || shows "after the pause a mapping has the old version"

must lab cut bergen-3 bergen-1
must lab cut bergen-3 bergen-2
saves 6.1
within 15 has_no_pages || shows "a mapping on the node that is cut off has the old version"
must lab heal
has 6.1 || shows "after the cut a mapping has the old version"

# The kernel must ask the node to write this page back before it can drop it, and the node never answers.
must does viewer "ctypes.memmove(pages[1], b'7', 1)"
must kill -STOP "$node"
must within 15 does viewer "assert not is_cached(pages[0])"
must kill -9 "$node"
is_dead() { timeout -s KILL 5 stat -f "$HERE" 2>&1 | grep -qE "not connected|connection abort"; }
within 60 is_dead || shows "the dead node's mount keeps its callers waiting"
holds
