#!/bin/bash
# Harm: a command reports success for what it has not done
# Needs: a debug build, which can plant faults (crates/site/src/planted.rs)
# Story: The node leaves one kind of call out of what a mirror's pass or a restore carries out. Each must name the file, and exit 1.
#   Without the fault, the same command then finishes the job.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node
must start_lone_node
with_fault() { kill "$NODE_PID"; wait "$NODE_PID"; HAWSER_PLANTED_FAULT=$1 must start_lone_node; must within 20 ls "$M/tree"; }
pass() { "$HAWSER" import "$T/old-$1" --to "archive-$1" --mirror --data "$D"; }
# caught NAME COMMAND...
caught() {
    local name=$1; shift
    "$@" >"$T/said" 2>&1 && shows "with the fault \"$fault\", $* succeeded: $(cat "$T/said")"
    grep -q "$name: it is not as the" "$T/said" || shows "with the fault \"$fault\", $* does not name $name: $(cat "$T/said")"
}
declare -A named=([save]=hull [rename]=keel [unlink]=deck [attrs]=hull [create]=deck)
must mkdir "$M/tree"
for fault in "${!named[@]}"; do
    for dir in "$T/old-$fault" "$M/tree/$fault"; do must mkdir "$dir"; must save "$dir/hull" first; done
    [ "$fault" != unlink ] || must save "$T/old-$fault/deck" deck
    [ "$fault" != rename ] || must save "$T/old-$fault/rudder" keel
    must pass "$fault"
done
must save "$M/tree/rename/keel" keel
must save "$M/tree/create/deck" deck
sleep 3; AT=$(date -u +%FT%TZ); sleep 1
version=$("$HAWSER" history "$M/tree/save/hull" | awk 'NR == 2 { print $1 }')
must save "$M/tree/save/hull" second;          must save "$T/old-save/hull" second
must mv "$M/tree/rename/"{keel,rudder};        must mv "$T/old-rename/"{rudder,keel}
must save "$M/tree/unlink/deck" deck;          must rm "$T/old-unlink/deck"
must chmod 600 "$M/tree/attrs/hull";           must chmod 600 "$T/old-attrs/hull"
must rm "$M/tree/create/deck";                 must save "$T/old-create/deck" deck

for fault in "${!named[@]}"; do
    with_fault "$fault"
    caught "${named[$fault]}" pass "$fault"
    caught "${named[$fault]}" "$HAWSER" restore "$M/tree/$fault" --at "$AT" --yes
    [ "$fault" != save ] || caught hull "$HAWSER" restore "$M/tree/save/hull" --version "$version"
    [ "$fault" != create ] || { must rm "$M/archive-create/hull"; caught hull "$HAWSER" restore "$M/archive-create/hull"; }
done
with_fault none
for fault in save rename unlink attrs; do
    must pass "$fault"
    diff -r "$T/old-$fault" "$M/archive-$fault" || shows "after the fault \"$fault\", a pass has not finished the job"
    must "$HAWSER" restore "$M/tree/$fault" --at "$AT" --yes
done
holds
