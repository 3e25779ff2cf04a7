#!/bin/bash
# Regression: yes, of the fix for refused-seed-leaves-a-member-behind. add2bfc0 mends it only for a join without --seed.
# Harm: a working site is put out of service
# Promise: fleet.md: a site is founded anew only by `join --rebuild`. A further node that gives the first one's address is refused, with a hint.
# Needs: a seeded site that has had no link yet, and an operator's slip
# Story: A vessel's first node joins from a seed, and people work on it with no link. Ashore its second node is prepared with the same command,
#   --seed and --advertise included. That founds the site anew, and the working node is superseded. In the control the first node has had a link before.
# Cause: crates/node/src/setup.rs sets `may_repeat` for any seeded join whose address does not answer, as that of a vessel at sea does not.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(printf '[[site]]\nname = "bergen"\nspares = 2\n')
must save "$(mnt bergen-1)/model" x; settle
must lab stop bergen-1; must on bergen-1 seed "$T/seed"; must lab start bergen-1
joins() { lab exec "$1" "$HAWSER" join --listen 0.0.0.0:7400 --advertise 10.42.1.2:7400 --token "$(on bergen-1 invite --site skarv 2>/dev/null)" "${@:2}"; }
must joins bergen-2 --data "$T/first" --seed "$T/seed"
control || must lab cut bergen-2
"$HAWSER" lab exec bergen-2 "$HAWSER" serve --data "$T/first" --mount "$T/mnt" >"$T/log" 2>&1 &
NODE_PID=$!
must within 30 "$HAWSER" status --data "$T/first"
if control; then must save "$T/mnt/hello" x; must "$HAWSER" wait --data "$T/first"; must lab cut bergen-2; fi
must save "$T/mnt/survey" "three weeks of work"

joins bergen-3 --data "$T/second" --seed "$T/seed" >"$T/said" 2>&1 || holds "the join is refused"
must lab heal
must within 60 test -e "$(mnt bergen-1)/survey"
SAVE_S=10 save "$T/mnt/survey" more || shows "a join without --rebuild said '$(head -n 1 "$T/said")', and the working node takes no more saves"
holds
