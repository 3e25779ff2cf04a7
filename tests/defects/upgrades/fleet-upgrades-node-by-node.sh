#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: An office goes to the next release node by node while people save, and one node goes back and forth. The vessel follows later. Only then does the
#   level rise, and with it come a new row and a new rule. The vessel has meanwhile gone back at sea: it says so, serves on, and loses nothing.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../backups/backups.bash"

ROOT=$(realpath "$(dirname "$0")/../../..")
[ -n "${HAWSER_NEXT:-}" ] || must "$ROOT/scripts/build-next"
OLD=$(realpath "$HAWSER") NEXT=${HAWSER_NEXT:-$ROOT/target/debug/hawser-next}
old=$("$OLD" --version | cut -d' ' -f2) next=$("$NEXT" --version | cut -d' ' -f2)

sites bergen:3 skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
# says NODE EXPRESSION: whether that is true of its status, `s`. It asks with the old command line, whatever the node runs.
says() { on "$1" status --json | python3 -c "import json, sys; s = json.load(sys.stdin); sys.exit(not ($2))"; }
comes_to_say() { within 90 says "$@" || shows "$1 does not say $2: $(on "$1" status 2>&1)"; }
review() { getfattr --absolute-names --only-values -n user.review "$1"; }
converge() { sleep 2.5; works lab settle; }

keep_saving() {
    local count=0
    while [ -e "$T/busy" ]; do
        save "$(mnt "$1")/$2/$((++count))" "$count" || return
        echo "$2/$count" >>"$T/saved"; sleep 0.1
    done
}

# change NODE PROGRAM BUSY: restarts it with that, while saves on the node BUSY must all succeed.
turn=0
change() {
    local saver folder=turn-$((++turn))
    must mkdir "$(mnt "$3")/$folder"; touch "$T/busy"
    beside keep_saving "$3" "$folder"
    saver=$!
    must lab install "$1" "$2"; works lab stop "$1"; works lab start "$1"
    rm "$T/busy"; wait $saver || shows "a save at $3 failed while $1 changed its release"
}

must save "$B/early" x; must save "$B/late" x; settle
level=$(on bergen-1 status --json | sed -n 's/.*"level": \([0-9]*\).*/\1/p')
comes_to_say bergen-1 "s['release'] == s['peers'][0]['release'] == '$old'"
fails_with "no site knows a higher" on bergen-1 raise-level --yes

change bergen-1 "$NEXT" bergen-2
change bergen-2 "$NEXT" bergen-3
comes_to_say bergen-3 "[node['release'] for node in s['nodes']] + [s['release']] == ['$next', '$next', '$old', '$old']"
change bergen-3 "$NEXT" bergen-1
comes_to_say skarv-1 "s['peers'][0]['release'] == '$next'"
fails_with "because of skarv" on bergen-1 raise-level --yes
must setfattr -n user.review -v asked "$B/early"; converge
[ "$(review "$S/early")" = asked ] || shows "the new rule was used before its level"

change bergen-2 "$OLD" bergen-1
comes_to_say skarv-1 "s['peers'][0]['release'] == '$old'"
change skarv-1 "$NEXT" bergen-1
comes_to_say bergen-1 "s['peers'][0]['release'] == '$next'"
fails_with "because of bergen" on bergen-1 raise-level --yes
! grep -l "a gateway's message of the next level" "$HAWSER_LAB"/logs/* || shows "a message was used that one site does not know"
change bergen-2 "$NEXT" bergen-1
comes_to_say bergen-1 "(s['level'], s['next_level']) == ($level, $level + 1)"

must lab cut skarv
change skarv-1 "$OLD" bergen-1
works on bergen-1 raise-level --yes
must setfattr -n user.review -v asked "$B/late"
must lab heal
comes_to_say skarv-1 "s['usable'] and s['level'] == $level and 'unknown-level' in [alarm['kind'] for alarm in s['alarms']]"
works save "$S/at-sea" "on the old release"

must lab install bergen-3 "$OLD"; works lab stop bergen-3
! lab start bergen-3 >/dev/null 2>&1 || shows "an old node serves rows of a level that it does not know"
grep -q "has gone on to level $((level + 1))" "$(log bergen-3)" || shows "it does not say why: $(tail -n 3 "$(log bergen-3)")"
must lab install bergen-3 "$NEXT"; works lab start bergen-3

change skarv-1 "$NEXT" bergen-1
works on skarv-1 wait --timeout 80
for node in bergen-{1,2,3} skarv-1; do
    works on "$node" wait --timeout 80
    comes_to_say "$node" "s['level'] == $level + 1 and not s['alarms'] and not s['open_conflicts']"
    [ "$(review "$(mnt "$node")/late") $(cat "$(mnt "$node")/at-sea")" = "approved on the old release" ] || shows "$node lacks the new rule's work, or the vessel's"
    (cd "$(mnt "$node")" && xargs cat <"$T/saved") | cmp - <(cut -d/ -f2 "$T/saved") || shows "$node has lost saves"
done
for sender in node gateway; do grep -q "a $sender's message of the next level" "$HAWSER_LAB"/logs/* || shows "no $sender used the new message"; done
! grep -h "panicked\|nonsense" "$HAWSER_LAB"/logs/bergen* || shows "the office misread something"
holds "$(wc -l <"$T/saved") saves"
