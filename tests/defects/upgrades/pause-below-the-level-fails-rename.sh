#!/bin/bash
# Harm: wrong answer
# Promise: P6
# Needs: a fleet that has not raised its level, and a pause of over 10 s
# Story: All nodes have been upgraded. A job has written a temporary file when its node is paused. The node returns, and the job renames the file into place
#   before it closes it. Nobody has removed that name, so the rename must succeed, as it does with 0ec16ca0, which is the control.
# Cause: below level 5 a silence gives a new file its marked name, and only a save gives the real one back.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up --hawser "$(realpath "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}")" < <(topology_of bergen:3)
A=$(mnt bergen-3) B=$(mnt bergen-2)
control || for node in bergen-{1,2,3}; do must lab install "$node" "$(realpath "$HAWSER")"; must lab stop "$node"; must lab start "$node"; done
for name in plan witness; do must within 60 save "$A/$name" old; done
program watch
must does watch "import fcntl; witness = open('$A/witness'); fcntl.flock(witness, fcntl.LOCK_EX)"
program job
must does job "file = os.open('$A/temporary', os.O_WRONLY | os.O_CREAT); os.write(file, b'new')"
must sync "$A/temporary"
must lab pause bergen-3
# This lock comes free once the site has given the node up.
must flock -w 60 "$B/witness" true
must lab resume bergen-3
must within 60 save "$A/later" later
does job "os.rename('$A/temporary', '$A/plan'); os.close(file)" || shows "the rename has failed, and the site has $(ls -m "$B")"
[ "$(cat "$B/plan")" = new ] || shows "the plan has: $(cat "$B/plan")"
holds
