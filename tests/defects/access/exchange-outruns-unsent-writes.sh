#!/bin/bash
# Harm: security
# Needs: ordinary use
# Story: Kari writes over a file in her 0700 folder, on another node, and keeps it open. She publishes it by exchanging the public file with it (RENAME_EXCHANGE),
#   and names the public one first. Anybody reads the bytes that she wrote over. Breaks P26.
# Cause: crates/fs/src/names/mod.rs, `rename`, saves rewrites only of the first name. In an exchange the second moves too.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-1)/project S=$(mnt skarv-1)/project
must install -d -m 755 -o 7001 "$B"
must as 7001 sh -c "umask 022; mkdir -m 700 '$B/private'; echo SECRET >'$B/private/draft'; echo old >'$B/report'"
settle
program kari
must does kari "a = os.open('$(mnt bergen-3)/project/private/draft', os.O_WRONLY); os.write(a, b'public')"
names="b'$B/report', -100, b'$B/private/draft'"
! control || names="b'$B/private/draft', -100, b'$B/report'"
program publisher
must does publisher "assert ctypes.CDLL(None).renameat2(-100, $names, 2) == 0"
must save "$B/later" x
within 60 test -e "$S/later" || untried "the later save did not arrive"

leaked=$(as 7002 grep -rls SECRET "$(mnt bergen-2)/project" "$S")
[ -z "$leaked" ] || shows "another user reads the old bytes of" $leaked
holds
