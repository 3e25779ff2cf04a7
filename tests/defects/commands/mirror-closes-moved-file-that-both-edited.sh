#!/bin/bash
# Harm: wrong rights, and the wrong version under the name. Nothing tells of the rights, and no later pass mends them.
# Promise: docs/moving-in.md: of a file edited on both sides "the source's version has the name, and Hawser's is a conflict copy". A pass keeps modes.
# Needs: plain use
# Story: At the old server a drawing is edited and moved out of a team's folder. It has been edited in Hawser too, and nobody has changed any rights.
#   The pass exits 0. Hawser's version has the name and mode 600, so colleagues cannot open it, and `hawser conflicts` lists nothing. In the control the folder is open to all.
# Cause: `close_for_move` closes the file for the time being. `merge_file` then takes that for other readers, adds the source's beside it, and returns without opening it.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to old --mirror --data "$D"; }
must mkdir -p "$T/old/team"
control || must chmod 750 "$T/old/team"
must save "$T/old/team/hull" first
must chmod 664 "$T/old/team/hull"
must pass
must save "$M/old/team/hull" tree
must save "$T/old/team/hull" source
must mv "$T/old/team/hull" "$T/old/hull"
must pass
must pass
has="$(cat "$M/old/hull") $(stat -c %a "$M"/old/hull* | xargs)"
[ "$has" = "source 664 664" ] || shows "hull's bytes, and the modes of it and its copy, are: $has"
holds
