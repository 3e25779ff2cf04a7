#!/bin/bash
# Harm: security
# Needs: ordinary use
# Story: Kari writes over two private files in her 0700 folder and keeps them open: one through a shared mapping, and one on another node of
#   her site. Then she opens the folder. The node that does that knows of neither write, and another site shows the old bytes to anybody.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-1)/project S=$(mnt skarv-1)/project
must install -d -m 700 -o 7001 "$B"
must as 7001 sh -c "umask 022; echo SECRET >'$B/mapped'; echo SECRET >'$B/elsewhere'"
settle
program kari
must does kari "a = os.open('$(mnt bergen-2)/project/elsewhere', os.O_WRONLY); os.write(a, b'public')"
must does kari "b = os.open('$B/mapped', os.O_RDWR); m = mmap.mmap(b, 0); m[:6] = b'public'"
! control || must does kari "os.fsync(a); m.flush()"
must as 7001 chmod 755 "$B"
within 60 as 7002 ls "$S" || untried "the change of mode did not arrive"

leaked=$(as 7002 grep -rls SECRET "$S")
[ -z "$leaked" ] || shows "another user at skarv reads the old bytes of" $leaked
holds
