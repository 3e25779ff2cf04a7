#!/bin/bash
# Harm: a closed save is lost
# Needs: Samba on two nodes
# Story: A client deletes a drawing that a viewer has open, so the delete waits. Through another node a colleague then saves it, and the viewer closes.
#   Either that save was refused, as on one server, or it must stay.
# Cause: the claim to delete ends with its handle, and the delete comes at the last close.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites skarv:2
M=$(mnt skarv-2)
must save "$M/hull" "old drawing"
must lab share skarv
windows_client
must client_does "cad, viewer, colleague = Client('10.42.1.1'), Client('10.42.1.1'), Client('10.42.1.2')
viewed = viewer.open('hull', READ)
cad.close(cad.open('hull', DELETE, options=DELETE_ON_CLOSE))
def save(): file = colleague.open('hull', WRITE, disposition=5); colleague.write(file, b'NEW-VERSION'); colleague.close(file)
is_refused = fails(SHARING_VIOLATION, save)
viewer.close(viewed)"
if client_does "assert is_refused" >/dev/null; then
    [ ! -e "$M/hull" ] || shows "the delete has not happened"
else
    grep -qs NEW-VERSION "$M"/hull* || shows "the save is in no file"
fi
holds
