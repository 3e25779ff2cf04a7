#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Kari writes over a private file in her 0700 folder and keeps it open. Its node saves that as unfinished, here because she lets her group write it.
#   The node is then paused until the site gives it up, and comes back. She opens the folder to all, and anybody can read the old bytes.
# Cause: giving a node up sets its unfinished saves aside, so the old version has the name again. The node then has nothing left to save
#   (crates/fs/src/attributes/opening_up.rs, `save_rewrites`), and is not silent either, so nothing is withheld.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-2)/project
must install -d -m 700 -o 7001 "$B"
must as 7001 sh -c "umask 022; echo SECRET >'$B/offer'"
sleep 3
program kari
must does kari "a = os.open('$B/offer', os.O_WRONLY); os.write(a, b'public')"
must as 7001 chmod 664 "$B/offer"
control || must lab pause bergen-2
control || must within 60 grep -qs "releasing its locks" "$(log bergen-1)" "$(log bergen-3)"
control || must lab resume bergen-2
must as 7001 chmod 755 "$B"
leaked=$(as 7002 grep -rls SECRET "$(mnt bergen-1)/project")
[ -z "$leaked" ] || shows "another user reads the old bytes of $leaked"
holds
