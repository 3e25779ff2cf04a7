#!/bin/bash
# Harm: lost data
# Needs: a reset, and the disk that it set aside
# Story: A vessel saves a survey twice while the primary is cut off. Oslo gets the first save, and only word of the second. The vessel is reset. All sites
#   must then show the first, with a record. When the set-aside disk is served at last, all must show the second, and the record must end. P1, P28.
# Cause: the sites agreed that none had the bytes, and saved the earlier version over them.
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "%s"\nlink = { rate_mbit = 100, round_trip_ms = 10 }\n' bergen oslo skarv)
head -c 1M /dev/urandom >"$T/first"; head -c 8M /dev/urandom >"$T/second"
has_all() { on "$1" wait --timeout 60; }
lacks_survey() {
    on "$1" wait --timeout 60 --allow-missing || return
    on "$1" wait --timeout 60 2>"$T/said"
    [ $? = 1 ] && grep -q 'is missing: .*survey' "$T/said"
}
all_show() { local site; for site in bergen oslo skarv; do "$2" $site-1 && cmp "$T/$1" "$(mnt $site-1)/survey" || return; done; }
is_recorded() { on bergen-1 conflicts | grep -q lost-save; }
heard() { on oslo-1 status --json | grep -q '"incoming_files": 1'; }

must save "$(mnt skarv-1)/survey" old
settle; must lab cut bergen
must cp "$T/first" "$(mnt skarv-1)/survey"; must within 30 cmp "$T/first" "$(mnt oslo-1)/survey"
must lab reshape skarv --rate-mbit 0.5 --round-trip-ms 10
must cp "$T/second" "$(mnt skarv-1)/survey"; must within 30 heard
must lab stop skarv; must lab reshape skarv --rate-mbit 100 --round-trip-ms 10; must lab heal
must on skarv-1 reset; launch skarv-1
must within 60 is_recorded
all_show first lacks_survey || shows "the sites do not show the newest version that can be had"

trap 'umount -l "$T/old" 2>/dev/null; finish' EXIT
old=$(echo "$(data skarv-1)"/set-aside-*)
beside "$HAWSER" lab exec skarv-1 "$HAWSER" serve --data "$old" --mount "$T/old" --listen 10.42.3.1:7401 >"$T/old.log" 2>&1
must within 60 grep -q 'delivered what' "$T/old.log"
all_show second has_all || shows "the old disk has delivered the save, and it is not back"
is_recorded && shows "the save is back, and still listed as lost"
holds
