#!/bin/bash
# Harm: security
# Needs: a backup of a busy site, restored while it is cut off
# Story: The primary's disk is copied just after a file was saved in a private folder. The file is deleted, and only then is the folder opened to all.
#   The primary is restored from that copy while it is cut off, and makes the file a second time. Anybody can now read it. Breaks P26.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir -m 700 "$B/folder"
settle
must save "$B/folder/pay" secret
! control || settle
must lab snapshot bergen backup
settle
must rm "$B/folder/pay"
must chmod 755 "$B/folder"
settle
must lab cut bergen
must lab roll-back bergen backup; must lab start bergen
sleep 12
must lab heal
settle; settle
! as 7002 grep -rqs secret "$S/folder" || shows "another user reads the deleted file"
holds
