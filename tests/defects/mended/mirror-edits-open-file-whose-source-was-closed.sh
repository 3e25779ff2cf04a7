#!/bin/bash
# Harm: a file becomes readable
# Promise: a mirror shows nobody what the source keeps from them (moving-in.md)
# Needs: plain use
# Story: A folder is moved in Hawser. On the old server one of its files is moved to `hr`, and a pass leaves it where it is. Then `hr` is closed there, and
#   secrets are added to the file. The next pass closes `hr`, and writes the secrets into the file in the open folder. It makes no remark, and exits with 0.
# Cause: see journal/bugs/mirror-edits-open-file-whose-source-was-closed.md. In the control the folder is not moved in Hawser.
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

control || must mv "$M/archive/team" "$M/archive/design"
must mv "$OLD/team/pay" "$OLD/hr"
must within 120 mirror
must chmod 700 "$OLD/hr"
must save "$OLD/hr/pay" secret
must within 120 mirror

must grep -rq secret "$M"
readable=$(cd "$M" && as 7003 grep -rls secret archive)
[ -z "$readable" ] || shows "anybody can read the secret in $readable"
holds
