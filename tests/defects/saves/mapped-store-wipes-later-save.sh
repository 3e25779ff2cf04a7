#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: As in staged-write-wipes-later-save, but the earlier write is a store into a shared mapping. Another node saves other bytes at that place. The page is
#   written back only afterwards, so it passes for a later write, and the confirmed save is in no file.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
A=$(mnt bergen-1) B=$(mnt bergen-2)
must save "$A/table" "old old old"
program mapper
must does mapper "file = os.open('$A/table', os.O_RDWR); pages = mmap.mmap(file, 0); pages[:6] = b'mapped'"
! control || must does mapper "os.pwrite(file, b'mapped', 0)"
must dd of="$B/table" conv=notrunc,fsync <<<SAVED
must does mapper "pages.flush(); pages.close(); os.close(file)"
grep -qs SAVED "$B"/table* || shows "the confirmed save is in no file: $(cat "$B"/table*)"
holds
