#!/bin/bash
# Harm: a check calls sound what is not
# Needs: a mirror's memory that is wrong, for whatever reason
# Story: The memory says that a pass has brought over an edit, a new file, a move and a closing, and the tree has had none of them.
#   `--compare` must name each, and exit 1, and not put them down to work in the tree. The memory is made wrong by running the pass on a copy
#   of the node, and then putting the node back without it. One more pass there keeps the count of passes level.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
mirror() { "$HAWSER" import "$T/old" --to archive --mirror --data "$D" "$@"; }
stop() { kill "$NODE_PID"; wait "$NODE_PID"; }
must mkdir -p "$T/old/private"
for name in edited moved closed other; do must save "$T/old/$name" "first $name"; done
must mirror
stop; must cp -a "$D" "$T/before"; must start_lone_node
must save "$T/old/other" second
must mirror
stop; must mv "$D" "$T/level"; must mv "$T/before" "$D"; must start_lone_node

must save "$T/old/edited" second; must save "$T/old/new" new; must mv "$T/old/moved" "$T/old/private"; must chmod 600 "$T/old/closed"
sleep 2.5
must mirror
stop; must rm -r "$T/level/mirrors"; must mv "$D/mirrors" "$T/level"; must rm -r "$D"; must mv "$T/level" "$D"; must start_lone_node

mirror --compare >"$T/said" 2>&1 && shows "the comparison succeeds: $(cat "$T/said")"
for words in 'edited: the tree does not have it' 'new: the tree does not have it' 'private/moved: it is elsewhere' 'closed: it has other rights'; do
    grep -q "$words" "$T/said" || shows "the comparison does not say \"$words\": $(cat "$T/said")"
done
holds
