#!/bin/bash
# Harm: wrong answer. The file under the name stays old for good, and the passes that bring the edits make no remark
# Promise: the source's edit follows a file that was moved in Hawser (moving-in.md)
# Needs: plain use
# Story: A folder is moved in Hawser. On the old server one of its files is moved to `hr` by mistake, and after a pass it is moved back and edited. The edit goes
#   to `pay (from import TIME)`, and `pay` stays as it was. In the control no pass runs while the file is away.
# Cause: see journal/bugs/mirror-doubles-file-that-source-moves-back.md.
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
control || must within 120 mirror
must mv "$OLD/hr/pay" "$OLD/team"
must within 120 mirror
must save "$OLD/team/pay" raised
must within 120 mirror

[ "$(cat "$M/archive/design/pay")" = raised ] || shows "pay lacks the edit, in [$(ls -m -w 0 "$M/archive/design")]"
holds
