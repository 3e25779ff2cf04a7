#!/bin/bash
# Harm: lost data, a leak, or needless conflicts
# Needs: ordinary use
# Story: A program has loaded five documents that are directories, and a vessel's versions arrive. It deletes each, the retention passes, and new directories
#   take the names. The vessel's part must be a copy beside the program's own, no more open than it was. It must keep its lasting record if the new directory
#   has no such part or is another user's, and stay away if that record has been dismissed. Breaks P4.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
ways="saved private dropped anothers dismissed"
for way in $ways; do must mkdir -m 755 "$B/$way"; must save "$B/$way/part" "as built"; done
must chmod 700 "$B/private"
settle
program cad
must does cad "for way in '$ways'.split(): open(f'$B/{way}/part').read()"
program crew
must does crew "for way in '$ways'.split():
    open(f'$S/{way}/part').read()
    with open(f'$S/{way}/part', 'w') as file: file.write(way + ' at sea\\n')"
settle
must does cad "from shutil import rmtree
for way in '$ways'.split(): rmtree(f'$B/{way}')"
settle
must on bergen-1 resolve "$B/dismissed" --unread --dismiss
must mkdir -m 777 "$B/new"
must as 7001 sh -ec "mkdir '$B/new/anothers'; echo ashore >'$B/new/anothers/part'"
for way in saved private dropped dismissed; do must mkdir -m 755 "$B/new/$way"; must save "$B/new/$way/part" ashore; done
must rm "$B/new/dropped/part"
must mv "$B/new/dismissed" "$B"
must on bergen-1 retention 0s --yes
settle
forget bergen skarv
must mv "$B"/new/* "$B"
settle

for site in bergen skarv; do
    at=$(mnt $site-1)
    copies=$(find "$at" -name '*conflict*' -exec cat {} + | sort | xargs)
    [ "$copies" = "private at sea saved at sea" ] || shows "the copies at $site have: $copies"
    [ "$(lasting $site-1)" = "anothers/part dropped/part" ] || shows "$site has lasting records of: $(lasting $site-1)"
    must as 7005 cat "$at/saved/part (conflict"*
    refused denied as 7005 cat "$at/private/part (conflict"* || shows "at $site a stranger reads the private part"
done
holds
