#!/bin/bash
# Harm: a file becomes readable
# Promise: what was deleted in a closed folder is not exposed by the folder's opening
# Needs: a cut link
# Story: Aboard Skarv the owner of a closed folder deletes the one secret in it, and then opens the folder to all. At Bergen, the primary, her file manager
#   has meanwhile tagged that file. Nobody has edited it. It comes back at all sites, and anybody can read it.
# Cause: see journal/bugs/tag-brings-deleted-file-back-readable.md. In the control nobody tags it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must install -d -m 700 -o 7001 "$B/bid"
must as 7001 sh -c "umask 022; echo secret >'$B/bid/margins.xls'"
settle

must lab cut skarv
control || must as 7001 setfattr -n user.xdg.tags -v red "$B/bid/margins.xls"
must as 7001 rm "$S/bid/margins.xls"
sleep 4
must as 7001 chmod 755 "$S/bid"
sleep 3
must lab heal
settle
settle
! as 7003 grep -rqs secret "$S/bid" "$B/bid" || shows "anybody can read it: $(cd "$S" && stat -c '%a %n' bid bid/* | xargs)"
holds
