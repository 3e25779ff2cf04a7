#!/bin/bash
# Harm: security
# Needs: ordinary use
# Story: Kari deletes one file and cleans another in her 0700 folder, and later opens the folder. Their modes let anybody write. Bob, who could
#   never enter the folder while they held anything private, must not get that from the history, nor when root restores what was deleted.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)/project
must install -m 755 "$HAWSER" "$T/hawser"
bob() { HAWSER_DATA=$(data bergen-1) as 7002 "$T/hawser" "$@"; }
must install -d -m 700 -o 7001 "$B"
must as 7001 sh -c "umask 0; echo SECRET >'$B/deleted'; echo SECRET >'$B/cleaned'"
must as 7001 sh -c "umask 0; ln -s SECRET '$B/link'; mkdir '$B/SECRET-name'"
settle
must as 7001 sh -c "rm -r '$B/deleted' '$B/link' '$B/SECRET-name'; echo public >'$B/cleaned'"
must as 7001 chmod 777 "$B"
settle

must bob history "$B/cleaned"
for id in $(on bergen-1 history "$B/cleaned" | awk 'NR > 1 { print $1 }'); do
    bob history "$B/cleaned" --cat "$id" 2>/dev/null | grep -q SECRET && shows "bob reads the old version of a file"
done
bob restore "$B/deleted" >/dev/null 2>&1 && shows "bob restored the deleted file"
bob restore "$B" --since 1h 2>&1 | grep "left out" && shows "bob is told the names of what was deleted"
ls -l "$B" | grep -q SECRET && shows "bob restored a deleted link or directory"
must on bergen-1 restore "$B" --since 1h
must as 7001 grep SECRET "$B/deleted"
as 7002 grep -qs SECRET "$B/deleted" && shows "bob reads the file that root restored"
holds
