#!/bin/bash
# Harm: security
# Needs: an administrator's command
# Story: An administrator makes home/kari, and imports Kari's 0700 home into it. The directory stays root's and 0755, so every user reads the
#   files that the source protected, and the import says nothing. journal/import-walk.md admits it. Breaks P36 and P26.
. "$(dirname "$0")/../lib.sh"

sites bergen
M=$(mnt bergen-1)
must install -d -m 755 "$M/home"
control || must install -d -m 755 "$M/home/kari"
must install -d -m 700 -o 7001 -g 7001 "$T/kari"
must as 7001 sh -c "umask 022; echo salary >$T/kari/letter.txt"
on bergen-1 import "$T/kari" --to home/kari; status=$?
as 7002 grep -qs salary "$M/home/kari/letter.txt" && shows "the import exited with $status, and another user reads the letter"
holds
