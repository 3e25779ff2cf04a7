#!/bin/bash
# Harm: a client renames a file that it has never opened
# Needs: a rename on the mount
# Story: A client has a drawing open. That is renamed on the mount, and another gets its name. The client's rename must leave that one alone.
# Cause: Samba passes no handle with a rename, so the module named no file.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv
M=$(mnt skarv-1)
must save "$M/hull" first
must lab share skarv
windows_client
must client_does "cad = Client('10.42.1.1'); file = cad.open('hull', READ | DELETE)"
must mv "$M/hull" "$M/keel"
must save "$M/hull" second
must client_does "NOT_FOUND = 0xc0000034; fails(NOT_FOUND, lambda: cad.rename(file, 'deck')); cad.close(file)"
grep -qs second "$M/hull" || shows "the other file has been moved: $(grep -r . "$M")"
holds
