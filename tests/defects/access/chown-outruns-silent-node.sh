#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Kari writes over a private file and keeps it open. Its node is paused before it has saved that. On another node the file is given to Ola,
#   who reads the old bytes. Breaks semantics.md, "Saves" (a change of owner is never shown on the bytes that were overwritten).
# Cause: the site withholds such a file, but not from its owner.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
B=$(mnt bergen-1)
for name in offer untouched; do must install -m 600 -o 7001 <(echo SECRET) "$B/$name"; done
program kari
must does kari "file = os.open('$(mnt bergen-2)/offer', os.O_WRONLY); os.write(file, b'public')"
control || must lab pause bergen-2
chown 7002 "$B/offer" 2>/dev/null
read_by_ola=$(as 7002 cat "$B/offer" 2>/dev/null)
must chown 7002 "$B/untouched"
lab resume bergen-2 >/dev/null 2>&1
[ "$read_by_ola" != SECRET ] || shows "the new owner reads the old bytes"
must does kari "os.close(file)"
within 60 chown 7002 "$B/offer" || shows "the file has been saved, and cannot be given away"
within 60 as 7002 grep -q public "$B/offer" || shows "the new owner cannot read the new bytes"
holds
