#!/bin/bash
# Harm: a wrong answer to an auditor
# Story: While the vessel is cut off, both sites save one drawing and move another, and each deletes what the other saves. Once they have met,
#   each site's `.hawser/past` must show, for a second of the parting, exactly what that site showed then.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must mkdir -p "$B/p/ashore" "$B/p/aboard"
for name in saved moved ashore/deleted aboard/deleted; do must save "$B/p/$name" first; done
settle
must lab cut skarv
work() { save "$1/p/saved" "$2" && mv "$1/p/moved" "$1/p/moved-$2" && rm -r "$1/p/$2" && save "$1/p/$3/deleted" "$2" && save "$1/p/new-$2" new; }
must work "$B" ashore aboard
must work "$S" aboard ashore
described() { (cd "$1/p" && { find . -type d; grep -r ''; } | sort | xargs); }
sleep 5
THEN=$(date -u +%F_%H.%M.%SZ)
declare -A shown=([$B]=$(described "$B") [$S]=$(described "$S"))
sleep 2
must lab heal skarv
settle
for site in "$B" "$S"; do
    past=$(described "$site/.hawser/past/$THEN")
    [ "$past" = "${shown[$site]}" ] || shows "${site##*/} showed \"${shown[$site]}\", and its past says \"$past\""
done
holds
