#!/bin/bash
# Regression: no. It is what cf76f2ed leaves of old-conflict-copy-jumps-into-the-name.
# Harm: wrong answer
# Promise: P9 (a site never falls back to an older version), P17 and P72 (a copy does not jump into a vacated name).
# Needs: plain use
# Story: A model has an old conflict copy. Programs on two nodes of bergen overlap in it, and somebody then saves the new copy. Until the winner's bytes
#   have landed, hull.model at skarv is the old copy. In the control the new copy is left alone.
# Cause: by reading. `slots_to_save` (crates/tree/src/local/claim.rs) pins the copy. The winner is another object, so `hold_back` does not delay the pin.
. "$(dirname "$0")/../lib.sh"

up < <(topology_of bergen:3 skarv; echo 'link = { rate_mbit = 2, round_trip_ms = 100 }')
A=$(mnt bergen-1) B=$(mnt bergen-2) S=$(mnt skarv-1)
must save "$A/hull.model" first; settle; must lab cut skarv
must save "$S/hull.model" "old copy"; must save "$A/hull.model" "rev 3"
must lab heal; settle
must grep -q "rev 3" "$S/hull.model"
program one; program two
must does one "f = open('$A/hull.model', 'r+b', 0); f.write(b'rev 5' + os.urandom(20 << 20))"
must does two "f = open('$B/hull.model', 'r+b', 0); f.write(b'rev 4'); os.close(os.dup(f.fileno()))"
must does one "f.close()"
must does two "f.close()"
copy=$(grep -lx "rev 4" "$A"/*conflict*) || untried "rev 4 is no copy"
control || must save "$copy" "rev 4b"
sleep 3; must mkdir "$A/end"; must within 30 test -d "$S/end"
got=$(head -c 8 "$S/hull.model" 2>&1)
[[ $got = rev\ [345]* ]] || shows "skarv had read rev 3, and hull.model now gives: $got"
holds
