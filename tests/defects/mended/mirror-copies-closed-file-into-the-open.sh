#!/bin/bash
# Harm: a file becomes readable
# Promise: where the source and Hawser give a file different rights, only those whom both admit may use it (moving-in.md)
# Needs: plain use
# Story: A folder is moved in Hawser, and `pay` in it is closed there. On the old server `pay` and `hull` are moved to `hr`, and `hull` is closed. The pass gives
#   `pay` a copy that anybody can read, and leaves `hull` open in the moved folder. It exits with 0. In the control the source moves neither.
# Cause: see journal/bugs/mirror-copies-closed-file-into-the-open.md.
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
must chmod 600 "$M/archive/design/pay" "$OLD/team/hull"
control || must mv "$OLD"/team/{pay,hull} "$OLD/hr"
must within 120 mirror

readable=$(cd "$M" && as 7003 grep -rlsE 'pay|hull' archive | xargs)
[ -z "$readable" ] || shows "anybody can read $readable"
holds
