#!/bin/bash
# Harm: wrong answer. Nothing is lost.
# Needs: one cut, two sites
# Story: As mirror-saves-into-another-sites-conflict-copy, but the vessel's copy has been given a name of its own. In the control the original is not deleted.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
pass() { on bergen-1 import "$T/old" --to old --mirror; }
must mkdir "$T/old"
must save "$T/old/hull" first; must pass
settle
must lab cut skarv
must save "$S/old/hull" vessel
must save "$T/old/hull" second; must pass
must on bergen-1 wait --site bergen
must lab heal skarv
settle
copies=("$B"/old/hull\ *)
must grep -qx vessel "${copies[0]}"
must mv "${copies[0]}" "$B/old/aboard"
control || must rm "$B/old/hull"
must save "$T/old/hull" third; must pass
grep -qsx third "$B/old/hull" || shows "hull is not back, and aboard has '$(cat "$B/old/aboard")'"
holds
