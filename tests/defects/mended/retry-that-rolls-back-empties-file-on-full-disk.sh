#!/bin/bash
# Harm: lost data. A save that was refused twice leaves an empty file, with no copy, and its last close succeeds
# Promise: P6 (on a full disk "the file keeps its last save"), P54
# Needs: a full disk
# Story: The disk fills while an editor overwrites a drawing. It opens the file again for a second try, and closes the first descriptor. That try is refused too,
#   so it cuts off what it may have written, and closes. The drawing must keep its last save. In the control it closes the first descriptor before it opens the second.
# Cause: `finish` in crates/file_state/src/lib.rs sets `is_cut` on all writers when any handle that began afresh ends right after an emptying. Here that is the
#   first try, not the emptier, and the emptying has just cleared its refusal. So the second try passes on no debt, though nobody has finished an emptying.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "skarv"\ndisk_mib = 512\n')
S=$(mnt skarv-1) filler=$HAWSER_LAB/nodes/skarv-1/disk/filler
must save "$S/hull" "a week's work"
program editor
must does editor "def begin(): return os.open('$S/hull', os.O_WRONLY | os.O_TRUNC)
first = begin(); os.write(first, b'head')"
is_refused() {
    local size
    for size in 64M 1M 4K; do while fallocate -o "$(stat -c %s "$filler" 2>/dev/null || echo 0)" -l "$size" "$filler" 2>/dev/null; do :; done; done
    sleep 2
    ! does editor "os.write($1, os.urandom(2 << 20))"
}
must within 120 is_refused first
! control || does editor "os.close(first)" >/dev/null
sleep 1
must within 60 does editor "second = begin()"
control || does editor "os.close(first)" >/dev/null
sleep 1
must within 120 is_refused second
does editor "os.ftruncate(second, 0)" >/dev/null
does editor "os.close(second)" >/dev/null && closed=succeeded || closed=failed
sleep 2
must rm "$filler"
must within 120 save "$S/other" "there is room"
within 10 grep -q week "$S/hull" || shows "the close $closed, and the drawing has $(stat -c %s "$S/hull") bytes, among: $(cd "$S" && echo hull*)"
holds
