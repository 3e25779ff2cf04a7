#!/bin/bash
# Harm: lost data
# Needs: two faults
# Story: The first machine of a three-node office is put back from a snapshot made before the others joined, and is started before its cable is in.
#   It serves by itself and confirms a save. Once it meets its neighbours it stops for good, and the save is in no tree. Breaks P1.
# Cause: crates/sitelog/src/supervisor.rs, `be_admitted`: a sole voter that hears nobody cannot tell that its site has grown.
# Remedy: hand what it saved apart to the site, or at least let an administrator read it from the stopped node.
. "$(dirname "$0")/../lib.sh"

up <<EOT
[[site]]
name = "bergen"
spares = 2
EOT
M=$(mnt bergen-1)
must save "$M/hull.dwg" old
must lab snapshot bergen-1 installed
must lab start bergen-2
must lab start bergen-3
must lab cut bergen-1
must lab roll-back bergen-1 installed
must within 60 save "$(mnt bergen-2)/later.dwg" later
launch bergen-1; old=$!
within 60 test -e "$M/hull.dwg" && save "$M/survey" "a day's work" || holds "the old disk confirmed no save"
must lab heal

has_arrived() { timeout 10 grep -rq "a day's work" "$(mnt bergen-2)"; }
is_decided() { ! kill -0 $old || has_arrived; }
within 60 is_decided
has_arrived && holds
shows "the old disk confirmed a save, and the site has only: $(ls "$(mnt bergen-2)" | xargs)"
