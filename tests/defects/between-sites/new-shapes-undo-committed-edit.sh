#!/bin/bash
# Story: While the vessel is away, Alice corrects her `wrecks.dbf` at the office, and that is committed. Bob, aboard, may write only the shapes, and saves those.
# Harm: her table, which he has not touched, is called tentative aboard. When the vessel returns, the uncorrected one has the name again at every site.
# Promise: `committed` is not taken back; the first save keeps the name, and the second site's parts become one whole copy.
# Cause: every part was saved again as Bob's, and claimed its name.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must install -d -m 1777 "$B/survey"
must as 7001 sh -c "cd '$B/survey'; umask 022; echo shapes >wrecks.shp; chmod 666 wrecks.shp; echo wrong depths >wrecks.dbf"
settle
must lab cut skarv
must as 7001 sed -i s/wrong/corrected/ "$B/survey/wrecks.dbf"
sleep 3
for day in 1 2 3 4 5; do must save "$S/day-$day.txt" notes; done
must as 7002 python3 -c 'import sys; file = open(sys.argv[1], "r+"); file.read(); file.write("more\n")' "$S/survey/wrecks.shp"
sleep 3
state() { getfattr --absolute-names --only-values -n user.hawser.state "$S/survey/$1"; }
[ "$(state wrecks.shp) $(state wrecks.dbf)" = "tentative committed" ] || shows "the shapes are $(state wrecks.shp), and the table is $(state wrecks.dbf)"
must lab heal; settle
for top in "$B" "$S"; do
    cd "$top/survey" || untried "the folder is gone"
    [ "$(cat wrecks.dbf wrecks.shp | xargs); $(cat ./*conflict* | xargs)" = "corrected depths shapes; wrong depths shapes more" ] ||
        shows "the layers are $(grep . -- * | xargs -d '\n' printf '%s; ')"
done
cd / && holds
