#!/bin/bash
# Harm: wrong answer
# Needs: an administrator's command
# Story: A first import read a damaged archive, and a stream and a date have changed on the old server since. The second must name
#   each file that the tree does not have as the source does, however many there are. P36.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
init_lone_node
must start_lone_node
must mkdir "$T/old"
cd "$T/old" || exit 2
for n in {1..150}; do echo "load 1200 kN" >"damaged-$n"; done
touch stream dated same
tar c --format=pax . | sed 's/1200 kN/1300 kN/' | must "$HAWSER" import - --data "$D" || exit
must setfattr -n user.note -v checked stream
must touch -d 2009-05-05 dated
tar c --format=pax --xattrs . | "$HAWSER" import - --data "$D" 2>"$T/said" && shows "it says: $(cat "$T/said")"
named=$(grep -cE '^  (damaged-[0-9]+|stream|dated|same): ' "$T/said")
[ "$named" = 152 ] || shows "it names $named files, and 152 differ"
holds
