#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A delete reaches the log 2 s after its call. It must have the call's date all the same, or going back to a moment after it
#   brings the file back. And no version is restored under a program that has synced the file, and goes on writing. P7, P32.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
sites bergen
M=$(mnt bergen-1)
must save "$M/gone" text
must save "$M/open" first
must on bergen-1 wait
must rm "$M/gone"
after=$(date -u +%FT%TZ)
must on bergen-1 wait
must on bergen-1 restore "$M" --at "$after" --yes
[ ! -e "$M/gone" ] || shows "going back to a moment after a delete has undone it"

program cad
must does cad "file = os.open('$M/open', os.O_RDWR); os.write(file, b'second'); os.fsync(file)"
first=$(on bergen-1 history "$M/open" | awk '/^  /{id = $1} END {print id}')
on bergen-1 restore "$M/open" --version "$first" && shows "a version was restored under a program that is writing the file"
must does cad "os.close(file)"
must within 30 on bergen-1 restore "$M/open" --version "$first"
holds
