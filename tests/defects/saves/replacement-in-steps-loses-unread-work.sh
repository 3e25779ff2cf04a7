#!/bin/bash
# Harm: lost data
# Needs: ordinary use, and the retention to pass
# Story: The office replaces a vessel's drawings unread, in steps: it moves one aside, copies another there and deletes the first, or does the like with
#   its folder. Each delete passed for a plain one, whose record ends with the history. Each must last, and the plain deletes beside them must not. Breaks P4.
. "$(dirname "$0")/../lib.sh"
sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
files="file-aside file-first file-twice file.old"
folders="copied moved-in put-aside removed-aside"
must mkdir -p "$T/new/deep"
must save "$T/new/deep/hull" ashore
for name in $files plain; do must save "$S/$name" "$name at sea"; done
for name in $folders plain-folder; do
    must mkdir -p "$S/$name/deep"
    must save "$S/$name/deep/hull" "$name at sea"
    must save "$S/$name/deep/dropped" dropped
done
settle

must sh -ec "cd '$B'; new='$T/new'
mv file-aside a; cp \$new/deep/hull file-aside; rm a
mv file-first b; rm b; cp \$new/deep/hull file-first
mv file-twice c; mv c d; cp \$new/deep/hull file-twice; rm d
cp \$new/deep/hull staged; mv staged file.old
rm -r copied; cp -r \$new copied
cp -r \$new staged; rm -r moved-in; mv staged moved-in
mv put-aside e; cp -r \$new put-aside; rm -r e
mv removed-aside f; rm -r f; cp -r \$new staged; mv staged removed-aside
mv plain g; rm g; rm -r plain-folder; mkdir plain-folder"
settle
must on bergen-1 retention 0s --yes
settle
forget bergen skarv

expected=$(for name in $files $folders; do echo "$name at sea"; done | sort)
for site in bergen skarv; do
    kept=$(lasting_records $site-1 | while read -r id path; do on $site-1 history "$(mnt $site-1)/$path" --cat "$id"; done | sort)
    [ "$kept" = "$expected" ] || shows "$site keeps: $(xargs <<<"$kept")"
done
[ -z "$(find "$B" -name '*conflict*')" ] || shows "there are copies"
holds
