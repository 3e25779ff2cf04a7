#!/bin/bash
# Harm: a hang
# Needs: two faults
# Story: A node is paused while a mapping has a changed page, and is then killed together with its gate. Another is killed while its gate is paused.
#   Every call on the second's mount waits for as long as that pause lasts. On a kernel where no signal ends a wait for a page, the first gate never ends.
# Cause: the watchdog waited for the gate without a limit, and the gate has the connection open.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must dd if=/dev/zero of="$(mnt bergen-2)/survey" bs=4096 count=2 conv=fsync
gate_of() { pgrep -f "gate $(mnt "$1")\$"; }
is_dead() { timeout -s KILL 20 stat -f "$(mnt "$1")" 2>&1 | grep -qE "not connected|connection abort"; }
has_died() { ! grep -qsE '^State:\s+[^ZX]' "/proc/$1"/task/*/status; }
program viewer
must does viewer "
libc = ctypes.CDLL(None)
pages = mmap.mmap(os.open('$(mnt bergen-3)/survey', os.O_RDWR), 0); pages[:]; pages[0] = 7
def is_cached(page):
    found = ctypes.c_ubyte(); assert libc.mincore(ctypes.byref(ctypes.c_char.from_buffer(pages, page * 4096)), 4096, ctypes.byref(found)) == 0
    return found.value & 1"
gate=$(gate_of bergen-3) || untried "the node has no gate"
must lab pause bergen-3
must within 60 does viewer "assert not is_cached(1)"
must kill -9 "$gate"
must lab kill bergen-3
within 60 has_died "$gate" || shows "the gate does not end"
within 60 is_dead bergen-3 || shows "after the gate's death the mount keeps its callers waiting"

gate=$(gate_of bergen-2) || untried "the node has no gate"
must kill -STOP "$gate"
must lab kill bergen-2
within 60 is_dead bergen-2 || { kill -CONT "$gate"; shows "beside a paused gate the mount keeps its callers waiting"; }
kill -CONT "$gate"
within 60 has_died "$gate" || shows "the gate that was paused does not end"
holds
