#!/bin/bash
# Harm: lost data. A pass deletes a file from the team's moved folder, and exits with 0. Once the source deletes it too, it is on neither server
# Promise: what the source moves out of a directory that was moved in Hawser stays in that directory (moving-in.md)
# Needs: an interrupted pass
# Story: A folder is moved in Hawser. On the old server one of its files is moved to `hr`. A pass adds the copy there, and is stopped while it reads a large
#   file. The next pass deletes the file from the moved folder. In the control the first pass runs to its end.
# Cause: see journal/bugs/interrupted-mirror-deletes-from-moved-folder.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
start_lone_node || must within 120 "$HAWSER" status --data "$D"
must within 120 mountpoint -q "$M"
OLD=$T/old
mirror() { "$HAWSER" import "$OLD" --to archive --mirror --data "$D"; }
umask 022
must mkdir -p "$OLD/team" "$OLD/hr"
for file in pay hull deck keel; do must save "$OLD/team/$file" "$file"; done
must within 120 mirror

must mv "$M/archive/team" "$M/archive/design"
must mv "$OLD/team/pay" "$OLD/hr"
if ! control; then
    must mkdir "$OLD/hr/video"
    must truncate -s 1T "$OLD/hr/video/large"
    beside "$HAWSER" import "$OLD" --to archive --mirror --data "$D"
    must within 120 test -e "$M/archive/hr/video"
    kill $!
    wait $!
    must rm -r "$OLD/hr/video"
fi
must within 120 mirror

[ -e "$M/archive/design/pay" ] || shows "the moved folder has only [$(ls -m "$M/archive/design")]"
holds
