#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: Programs on two nodes raise a counter in a file under `flock`, one of them through a shared mapping and without `msync`. The other gets
#   the lock and reads the old count, so an update is lost. docs/semantics.md admits it. Breaks P13: giving up a lock saves the file.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
ONE=$(mnt bergen-1)/counter TWO=$(mnt bergen-2)/counter
must save "$ONE" 0
program mapper
must does mapper "import fcntl; f = os.open('$ONE', os.O_RDWR); pages = mmap.mmap(f, 0)"
must does mapper "fcntl.flock(f, fcntl.LOCK_EX); pages[0] += 1"
! control || must does mapper "pages.flush()"
must does mapper "fcntl.flock(f, fcntl.LOCK_UN)"
found=$(timeout 60 flock "$TWO" cat "$TWO") || untried "the other node did not get the lock"
[ "$found" = 1 ] || shows "the next holder of the lock reads $found, after the counter was raised to 1"
holds
