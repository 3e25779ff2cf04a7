#!/bin/bash
# Harm: security: a colleague learns the names of what was deleted while he could not list the folder, and restores and reads it.
# Promise: history.md, Who may: opening a directory does not "share what was deleted or saved over in it before". P165.
# Needs: plain use, one site.
# Story: `home` has mode 0711. So has Kari's home in it, with an access list that lets one more user list it. She deletes a letter there,
#   and later opens her home to the team. Ola's `history` names the letter, and his `restore --since` hands it to him.
#   In the control `home` has mode 0755, which is more open, and the letter stays hidden.
# Cause: model/src/barrier.rs, Attrs::adds_nothing_to, compares the right to list with that of the outer folder. But whoever may only enter
#   the outer folder has passed it. So Kari's home counts as idle, and View::concealment leaves it out.
# Remedy: an inner folder is idle only if all who may enter the outer one may both list and enter it.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/firm.bash"

office
home=$B/home/kari
must install -d -m 711 "$B/home"
control && must chmod 755 "$B/home"
must install -d -m 711 -o 1001 -g 7000 "$home"
must kari setfacl -m u:1003:rx "$home"
must kari sh -c "cd '$home'; umask 007; echo secret >dismissal-of-ola; chgrp 7000 dismissal-of-ola"
settle
ola ls "$home" 2>/dev/null && untried "Ola can list Kari's home"
must kari rm "$home/dismissal-of-ola"
settle
must kari setfacl -m g::rwx "$home"
settle
told=$(asks ola "$home" history .) || untried "Ola gets no history"
asks ola "$home" restore . --since 1h
ola grep -rqs secret "$home" && shows "Ola has restored and read what Kari deleted before she opened her home"
[[ $told != *dismissal* ]] || shows "Ola is told the name of what Kari deleted before she opened her home"
holds
