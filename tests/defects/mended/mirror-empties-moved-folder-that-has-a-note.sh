#!/bin/bash
# Harm: lost data. A pass deletes every file that the team has not yet saved from its moved folder, and exits with 0. They are then on neither server
# Promise: a directory that is deleted or emptied at the source, and moved in Hawser, stays with all that is in it (moving-in.md)
# Needs: plain use
# Story: Two teams move their folders out of a mirror. The administrator clears the old copies with `rm -r FOLDER/*`. In one he leaves a note that says where
#   the files are now, and in the other the shell has passed over a `.DS_Store`. A pass follows. In the control nothing is left in either.
# Cause: `Pass::emptied` (crates/import/src/mirror/walk.rs) has only directories with no name at all. With any other, `remove` takes the source to be working there.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
start_lone_node || must within 120 "$HAWSER" status --data "$D"
must within 120 mountpoint -q "$M"
OLD=$T/old
mirror() { "$HAWSER" import "$OLD" --to archive --mirror --data "$D"; }
must mkdir -p "$OLD"/h-20{4,5}/steel "$M/projects"
for file in "$OLD"/h-20{4,5}/{deck.dwg,steel/frames.dwg}; do must save "$file" drawing; done
control || must save "$OLD/h-205/.DS_Store" view
must within 120 mirror

must mv "$M"/archive/h-20{4,5} "$M/projects/"
must rm -r "$OLD"/h-20{4,5}/*
control || must save "$OLD/h-204/MOVED.txt" "See projects in Hawser"
must within 120 mirror

lost=
for file in h-20{4,5}/{deck.dwg,steel/frames.dwg}; do [ -e "$M/projects/$file" ] || lost+=" $file"; done
[ -z "$lost" ] || shows "the pass has deleted from the moved folders:$lost"
holds
