#!/bin/bash
# Harm: lost data
# Needs: one fault
# Story: The node runs with --user, as in the Debian package. A shell empties a drawing for `command > drawing`, and the node is killed before the
#   command has written. The drawing is empty, with no copy.
. "$(dirname "$0")/../lib.sh"

D=$T/data M=$T/mnt
cp "$HAWSER" "$T/hawser"
HAWSER=$T/hawser
must install -d -o nobody "$D"
must setpriv --reuid nobody --regid nogroup --clear-groups "$HAWSER" init --data "$D" --site one --listen "127.0.0.1:$(free_port)"
must start_lone_node --user nobody
must within 60 save "$M/hull.dwg" "a month of work"
program shell
must does shell "f = os.open('$M/hull.dwg', os.O_WRONLY | os.O_TRUNC); os.dup(f); os.close(f)"
kill_lone_node
must start_lone_node --user nobody
must within 60 save "$M/other" "the node serves again"
within 30 grep -q "a month of work" "$M/hull.dwg" || shows "the drawing has $(stat -c %s "$M/hull.dwg") bytes"
holds
