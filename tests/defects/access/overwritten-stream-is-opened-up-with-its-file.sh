#!/bin/bash
# Harm: people get in who should not
# Needs: ordinary use
# Story: A client writes over the secret notes of a private drawing, and over a second drawing that has such notes. Before it closes them, both are
#   opened up. Nobody may read the old notes at the office, and the new ones must have their name once they are closed.
# Cause: the site kept an overwritten stream until the close, and gave it the file's new rights.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv bergen
S=$(mnt skarv-1) B=$(mnt bergen-1)
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1')
def begin(name, text): file = cad.open(name, READ | WRITE, disposition=5); cad.write(file, text); return file
for name in 'hull', 'deck': cad.close(begin(name, b'drawing')); cad.close(begin(name + ':notes', b'SECRET'))"
must chmod 600 "$S/hull" "$S/deck"
must client_does "notes, deck = begin('hull:notes', b'public'), begin('deck', b'new drawing')"
must chmod 644 "$S/hull" "$S/deck"
must on bergen-1 wait
streams() { as 7001 /usr/bin/python3 -c 'import os, sys
print(*(it[15:].split(":")[0] + "=" + os.getxattr(sys.argv[1], it)[:-1].decode() for it in os.listxattr(sys.argv[1]) if "DosStream" in it))' "$1"; }
must streams "$B/hull"
found=$(streams "$B/hull"; streams "$B/deck" 2>&1)
[[ $found != *SECRET* && $found != *notes=* ]] || shows "another user reads $found"
must client_does "cad.close(notes); cad.close(deck)"
settle
found="$(streams "$B/hull"), $(streams "$B/deck")"
[ "$found" = "notes=public, " ] || shows "in the end the streams are $found"
holds
