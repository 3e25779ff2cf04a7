#!/bin/bash
# Harm: lost data. A pass deletes files from the team's moved folder, and exits with 0. They are then on neither server
# Promise: a directory that is emptied at the source, and moved in Hawser, stays with all that is in it (moving-in.md)
# Needs: plain use
# Story: A team moves its folder out of a mirror. The administrator clears the old copy with `find -type f -delete`. A pass deletes the files of those hidden
#   folders that had mostly empty folders, or only hidden ones. In the control he uses `rm -r`.
# Cause: see journal/bugs/mirror-deletes-from-hidden-folder-of-cleared-one.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
start_lone_node || must within 120 "$HAWSER" status --data "$D"
must within 120 mountpoint -q "$M"
OLD=$T/old
mirror() { "$HAWSER" import "$OLD" --to archive --mirror --data "$D"; }
files=(deck.dwg .tool/settings .notes/.kari/todo)
must mkdir -p "$OLD"/team/{.tool/{cache,locks,tmp},.notes/.kari}
must save "$OLD/index" index
for file in "${files[@]}"; do must save "$OLD/team/$file" work; done
must within 120 mirror

must mv "$M/archive/team" "$M/design"
if control; then must rm -r "$OLD/team"; else must find "$OLD/team" -type f -delete; fi
must within 120 mirror

lost=
for file in "${files[@]}"; do [ -e "$M/design/$file" ] || lost+=" $file"; done
[ -z "$lost" ] || shows "the pass has deleted from the moved folder:$lost"
holds
