#!/bin/bash
# Harm: lost data
# Needs: a node that is stopped, or killed
# Story: A node is started as the README does, and ends. A job saves to its usual path, and is told that it has. The file is in no tree. Breaks P1.
#   In the control the node is still running.
# Cause: only the packaged service made the bare mount point immutable.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
must within 60 save "$M/day-1.csv" readings
control || kill_lone_node
if save "$M/day-2.csv" readings 2>/dev/null; then
    control || must start_lone_node
    within 60 test -e "$M/day-2.csv" || shows "a save succeeded, and the file is in no tree"
fi
control || [ -n "$NODE_PID" ] || must start_lone_node
must within 60 save "$M/day-3.csv" readings
holds
