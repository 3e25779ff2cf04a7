#!/bin/bash
# Harm: lost data
# Needs: two nodes of one site
# Story: A program punches a hole in a file, or writes to it, and keeps it open. Later, a program on another node writes into that range, and syncs.
#   When the first closes, its earlier change lands on top, and the later, confirmed bytes are in no file. A local disk would keep them. Breaks P1.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
program first
lost=
for how in punch write; do
    must save "$A/$how" oooooooooo
    must does first "file = os.open('$A/$how', os.O_WRONLY)"
    case $how in
        punch) must does first "assert ctypes.CDLL(None).fallocate(file, 3, ctypes.c_long(0), ctypes.c_long(10)) == 0" ;;
        write) must does first "os.pwrite(file, b'x' * 10, 0)" ;;
    esac
    ! control || must does first "os.fsync(file)"
    printf NEW | timeout 60 dd of="$B/$how" bs=3 seek=1 conv=notrunc,fsync status=none || untried "the later write failed"
    does first "os.close(file)"
    grep -qs NEW "$B/$how"* || lost+=" $how"
done
[ -z "$lost" ] || shows "the later, synced bytes are in no file, after an earlier:$lost"
holds
