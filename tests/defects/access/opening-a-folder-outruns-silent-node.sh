#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Kari writes over a private file in her 0700 folder and keeps it open. Its node is paused before it has saved that. She opens the folder
#   on another node, and anybody can read the old bytes.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-1)/project
must install -d -m 700 -o 7001 "$B"
must as 7001 sh -c "umask 022; echo SECRET >'$B/offer'"
program kari
must does kari "a = os.open('$(mnt bergen-2)/project/offer', os.O_WRONLY); os.write(a, b'public')"
control || must lab pause bergen-2
must as 7001 chmod 755 "$B"
leaked=$(as 7002 grep -rls SECRET "$B")
lab resume bergen-2 >/dev/null 2>&1
[ -z "$leaked" ] || shows "another user reads the old bytes of" $leaked
holds
