#!/bin/bash
# Story: A return has left 1,200 conflicts in three folders, one of them closed. The node sends them 200 at a time, from lists that it keeps.
#   They are listed, counted and settled by root and by a user, while folders are renamed, opened and closed, and after a restart.
# Harm: a list that is kept, or comes in pages, could be old, lack conflicts, or name what its reader may not see.
# Promise: "`conflicts` lists every copy", and users learn only what they could find by listing.
# shellcheck disable=SC2015 # the last part is for either failure
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../../../tools/bench/stalls/conflicted.sh"

sites bergen skarv
B=$(mnt bergen-1)
many_conflicts 1200 survey
must chmod 755 "$B/survey" "$B"/survey/d[02]
must chmod 700 "$B/survey/d1"
must cp "$HAWSER" "$T/hawser"

by() { local uid=$1; shift; as "$uid" timeout 90 "$T/hawser" "$@"; }
paths() { python3 -c 'import json, sys; print(*(it["path"] for it in json.load(sys.stdin)), sep="\n")'; }
# agree UID COUNT: every report gives that user so many, and the list has each copy that they can find, in order.
agree() {
    by "$1" conflicts "$B" --json | paths >"$T/listed"
    as "$1" find "$B" -name '* (conflict from *' -printf '%P\n' 2>/dev/null | sed 's/ (conflict from .*//' | LC_ALL=C sort >"$T/found"
    [ "$(wc -l <"$T/found")" = "$2" ] || untried "user $1 does not find $2 copies"
    cmp -s "$T/listed" "$T/found" || shows "user $1 is not listed their $2 conflicts in order"
    by "$1" conflicts "$B" | grep -qx "$2 open conflicts." || shows "the list of user $1 does not end with $2"
    HAWSER_DATA=$(data bergen-1) by "$1" status --json | grep -q "\"open_conflicts\": $2," || shows "user $1 is not counted $2"
    sleep 0.6
    as "$1" cat "$B/.hawser/status.txt" >"$T/page"
    grep -q "^Conflicts ($2)" "$T/page" && grep -q "^  and $(($2 - 500)) more" "$T/page" || shows "the page of user $1 does not have $2"
}
agree 0 1200
agree 7001 700

(set -o pipefail; on bergen-1 conflicts | head -n 1 >"$T/first") && grep -q '^survey/d0/f0 ' "$T/first" || shows "the first line is not for head"
id=$(on bergen-1 conflicts "$B/survey/d2/f1198" --json | sed -n 's/.*"id": "\(.*\)",/\1/p')
on bergen-1 resolve --id "$id" --keep copy || shows "the id settles nothing"
on bergen-1 resolve "$B/survey/d2/f1199" --keep original || shows "what the last page showed does not count as listed"
must mv "$B/survey/d1" "$B/archive"
must chmod 755 "$B/archive"
must chmod 711 "$B/survey"
agree 0 1198
by 7001 conflicts "$B" | grep -qx '500 open conflicts.' || shows "the user's list has not followed the folders"
by 7001 conflicts "$B/survey/d2" | grep -qx '198 open conflicts.' || shows "the user is not told of the folder that they name"

must lab kill bergen-1
must lab start bergen-1
must within 60 on bergen-1 status
agree 0 1198
holds
