#!/bin/bash
# Harm: a note waits behind every entry of a long log
# Needs: a slow link, and thousands of entries
# Story: A vessel returns, and it and an office that is not the primary each have a long log for the other. Each then saves a new file, one in a
#   folder that its backlog makes, one in a folder that it moves, and an old file by replacement. The other end answers in the first of them.
#   All that must be readable before the log is in, but for a save in a folder that the backlog closes. In the end there is no conflict.
# shellcheck source-path=SCRIPTDIR
. "$(dirname "$0")/../lib.sh"
sites bergen oslo skarv
O=$(mnt oslo-1) S=$(mnt skarv-1)
for site in oslo skarv; do
    must mkdir -p "$O/$site"/{old,archive,closed}
    must save "$O/$site/hull.dwg" first
    must save "$O/$site/closed/prices" public
done
settle; must lab cut skarv
for site in oslo skarv; do
    own=$(mnt $site-1)/$site
    long_log "$own/log"
    must mkdir -p "$own/new/deep"; must mv "$own/old" "$own/archive/moved"; must chmod 700 "$own/closed"
    for number in $(seq 40); do must save "$own/hull.dwg" "draft $number"; done
done
must lab reshape skarv --rate-mbit 0.5 --round-trip-ms 100
must lab heal
must within 90 test -d "$S/oslo/log" -a -d "$O/skarv/log"

saves=(note new/deep/note archive/moved/note hull.dwg)
for own in "$O/oslo" "$S/skarv"; do
    must save "$own/closed/prices" secret
    for file in "${saves[@]::3}" temporary; do must save "$own/$file" "fresh $RANDOM"; done
    must mv "$own/temporary" "$own/hull.dwg"
done
for far in "$S/oslo" "$O/skarv"; do
    for file in "${saves[@]}"; do within 400 grep fresh "$far/$file" || untried "$far/$file has not arrived"; done
    [ -d "$far/log/end" ] && shows "the saves in $far came after the log"
    as 1001 grep -qs secret "$far/closed/prices" && shows "anybody can read what was saved in a closed folder"
    must save "$far/note" "answer $RANDOM"; must save "$far/new/deep/answer" "answer $RANDOM"
done
for own in "$O/oslo" "$S/skarv"; do
    for file in note new/deep/answer; do within 400 grep answer "$own/$file" || untried "$own/$file has not arrived"; done
done
[ -d "$S/oslo/log/end" ] || [ -d "$O/skarv/log/end" ] && shows "the answers came after the log"

must lab reshape skarv --rate-mbit 100
for site in skarv oslo bergen; do ON_S=300 must on $site-1 wait; done
must diff -r "$O" "$S"
must grep answer "$S/oslo/note"; must grep answer "$S/skarv/note"
[ -z "$(find "$O" -name '*conflict*')" ] || shows "there are needless copies: $(find "$O" -name '*conflict*')"
on bergen-1 conflicts | grep -q 'No open' || shows "$(on bergen-1 conflicts)"
holds
