#!/bin/bash
# Harm: security
# Needs: one fault
# Story: Two private files are written over and kept open, and their node is paused before it has saved that. One is Ola's, but in a folder that he may
#   not enter. The folder is opened up. The other is made readable, which withholds it, and another site then gives it to Ola. He reads the old bytes
#   of both. Breaks semantics.md, "Saves" (a change of mode or owner is never shown on the bytes that were overwritten).
# Cause: nothing is withheld from a file's owner, and only a `chown` at the silent node's own site is refused.
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 700 -o 7001 "$B/folder"
must install -m 644 -o 7002 <(echo SECRET) "$B/folder/review"
must install -m 600 -o 7001 <(echo SECRET) "$B/offer"
settle
program writer
must does writer "for name in 'folder/review', 'offer': os.write(os.open('$(mnt bergen-2)/' + name, os.O_WRONLY), b'public')"
control || must lab pause bergen-2
# A refusal would be safe.
chmod 755 "$B/folder" 2>/dev/null
is_readable() { [ "$(stat -c %a "$S/offer")" = 644 ]; }
chmod 644 "$B/offer" 2>/dev/null && within 20 is_readable && chown 7002 "$S/offer" 2>/dev/null
leaked=$(as 7002 grep -ls SECRET "$B/folder/review" "$S/offer" | xargs -r basename -a)
lab resume bergen-2 >/dev/null 2>&1
[ -z "$leaked" ] || shows "Ola reads the old bytes of:" $leaked
holds
