#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: An editor loads drawings. Another site then points a link in their path at a newer revision, or leaves a link in the place of their directory
#   or of the drawing itself. The editor saves to the same paths, and replaces drawings that it never saw, with no copy. Each must have a lasting record. Breaks P4.
# Cause: a reading was known by its directory and its real path, and the link now leads to others.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
cases="retargeted absolute chained replaced unlinked file unchanged"
for case in $cases; do
    must mkdir -p "$B/$case"/{old,new}
    must save "$B/$case/old/hull" "first draft"
    must save "$B/$case/new/hull" "revised ashore"
done
must sh -ec "cd '$B'; for case in retargeted unlinked unchanged; do ln -s old \$case/current; done; ln -s '$S/absolute/old' absolute/current
    ln -s old chained/latest; ln -s ../chained/latest chained/current; mv replaced/old replaced/current; mv file/old file/current"
settle
program cad
for case in $cases; do must does cad "open('$S/$case/current/hull').read()"; done
must sh -ec "cd '$B'; ln -sfn new retargeted/current; ln -sfn '$S/absolute/new' absolute/current; ln -sfn new chained/latest
    mv replaced/current replaced/old; ln -s new replaced/current; rm unlinked/current; mv unlinked/new unlinked/current; ln -sf ../new/hull file/current/hull"
settle
for case in $cases; do must does cad "with open('$S/$case/current/hull', 'w') as file: file.write('edited')"; done
settle
for case in $cases; do
    copies=$(grep -rls ashore "$S/$case" | wc -l) records=$(kept_unread bergen-1 "$B/$case/$([ "$case" = unlinked ] && echo current || echo new)/hull" | grep -c ashore)
    # Through a link that has not changed, the editor never comes to that drawing.
    [ "$case" = unchanged ] && expected="1 0" || expected="0 1"
    [ "$copies $records" = "$expected" ] || lost+=" $case"
done
[ -z "${lost:-}" ] || shows "the office's drawing is not kept, once:$lost"
[ "$(ls "$S/unchanged/old")" = hull ] || shows "a save through a link that has not changed left a copy"
holds
