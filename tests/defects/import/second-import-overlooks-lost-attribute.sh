#!/bin/bash
# Harm: wrong answer
# Needs: an administrator's command
# Story: A drawing was marked as approved when it was first imported. The mark has since been taken off on the old server. The second
#   import must say that the tree differs. P36.
# shellcheck source=/dev/null
. "$(dirname "$0")/../lib.sh"
init_lone_node
must start_lone_node
must mkdir "$T/old"
must touch "$T/old/drawing" "$T/old/same"
must setfattr -n user.note -v approved "$T/old/drawing" "$T/old/same"
must "$HAWSER" import "$T/old" --data "$D"
must setfattr -x user.note "$T/old/drawing"
"$HAWSER" import "$T/old" --data "$D" 2>"$T/said" && shows "it says: $(cat "$T/said")"
grep -q '^  drawing: ' "$T/said" || shows "it does not name the drawing: $(cat "$T/said")"
! grep -q '^  same: ' "$T/said" || shows "it names a file that is the same"
holds
