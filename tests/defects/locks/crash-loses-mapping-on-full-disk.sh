#!/bin/bash
# Harm: lost data, and a wrong answer
# Promise: P6
# Needs: a full disk, and then a crash
# Story: A program has a table mapped and locked when its node's disk fills. It stores into the table, and unlocks it. Another node is told that the table
#   is free, but cannot lock it. Then the first node crashes, and the stores are gone.
# Cause: pages that a full disk had refused were kept in memory, under a lock that `F_GETLK` did not report.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nnodes = 3\ndisk_mib = 256\n')
TABLE=$(mnt bergen-3)/table OTHER=$(mnt bergen-2)/table
must dd if=/dev/urandom of="$TABLE" bs=256K count=1 conv=fsync
head -c 256K /dev/urandom >"$T/new"
program modeller
must does modeller "import fcntl; file = os.open('$TABLE', os.O_RDWR); pages = mmap.mmap(file, 0); fcntl.lockf(file, fcntl.LOCK_EX)"
dd if=/dev/zero of="$(data bergen-3)/../filler" bs=64k status=none 2>/dev/null
must does modeller "pages[:] = open('$T/new', 'rb').read(); fcntl.lockf(file, fcntl.LOCK_UN)"
python3 -c "import fcntl; fcntl.lockf(open('$OTHER', 'r+'), fcntl.LOCK_EX | fcntl.LOCK_NB)" || shows "the unlocked table cannot be locked"
must lab kill bergen-3
cmp -s "$T/new" "$OTHER" || shows "the crash has taken the stores"
holds
