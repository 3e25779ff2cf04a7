#!/bin/bash
# Story: A fleet that the last release founded goes to this one node by node, while people save, rename over files and set attributes. One node goes back,
#   and on again. The vessel works apart on the old release and returns. Then the level is raised. At every step all nodes show the same, with every save.
. "$(dirname "$0")/../lib.sh"
. "$(dirname "$0")/../backups/backups.bash"

NEW=$(realpath "$HAWSER") LAST=$T/last
must cp "${HAWSER_LAST:-$(dirname "$0")/../../../target/old/0ec16ca0}" "$LAST"
up --hawser "$LAST" < <(topology_of bergen:3 skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
says() { on "$1" status --json | python3 -c "import json, sys; s = json.load(sys.stdin); sys.exit(not ($2))"; }
comes_to_say() { within 90 says "$@" || shows "$1 does not say $2: $(on "$1" status 2>&1)"; }

# work NODE NAME: the ways to save, in a folder of that name. The same calls on a plain disk give what it must hold.
work() {
    local top
    for top in "$T/expected" "$(mnt "$1")/work"; do
        (
            set -e
            mkdir -p "$top/$2"; cd "$top/$2"
            for name in hull deck keel old; do save $name "first $name"; done
            save hull.new "second hull"; mv hull hull.bak; mv hull.new hull
            mv keel deck; mv old Old; gzip -n Old
            setfattr -n user.note -v "$2" hull
            echo line >>log; echo line >>log
        ) || shows "work at $1 fails in the step $2"
    done
}
all_agree() {
    local node
    sleep 2.5; works lab settle
    for node in bergen-{1,2,3} skarv-1; do
        works on "$node" wait --timeout 80
        works diff -r "$T/expected" "$(mnt "$node")/work"
        works diff <(cd "$T/expected" && getfattr -d -- */hull) <(cd "$(mnt "$node")/work" && getfattr -d -- */hull)
    done
}
# change NODE PROGRAM BUSY: restarts it with that, while people work on the node BUSY, and then on itself.
turn=0
change() {
    beside work "$3" "during-$((++turn))"
    local worker=$!
    must lab install "$1" "$2"; works lab stop "$1"; works lab start "$1"
    wait "$worker" || shows "work at $3 failed while $1 changed its release"
    work "$1" "after-$turn"
}

must mkdir "$B/work"; must save "$B/plan" first
work bergen-1 before; all_agree
change bergen-1 "$NEW" bergen-2
change bergen-2 "$NEW" bergen-3; all_agree
change bergen-1 "$LAST" bergen-2; all_agree
must lab cut skarv
work skarv-1 at-sea; must save "$S/plan" "at sea"
change bergen-3 "$NEW" bergen-1
change bergen-1 "$NEW" bergen-2
must save "$B/plan" ashore
must lab heal; all_agree
fails_with "because of skarv" on bergen-1 raise-level --yes
change skarv-1 "$NEW" bergen-1
change skarv-1 "$LAST" bergen-1; all_agree
change skarv-1 "$NEW" bergen-1
comes_to_say bergen-1 "s['level'] == ${LAST_LEVEL:-4} and s['next_level']"
works on bergen-1 raise-level --yes
comes_to_say skarv-1 "s['level'] > ${LAST_LEVEL:-4}"
work bergen-2 raised-ashore; work skarv-1 raised-at-sea; all_agree
for node in bergen-{1,2,3} skarv-1; do
    comes_to_say "$node" "not s['alarms'] and s['open_conflicts'] == 1"
    [ "$(cat "$(mnt "$node")"/plan* | sort | paste -sd,)" = "ashore,at sea" ] || shows "$node lacks a side of the conflict"
done
! grep -h "panicked\|nonsense" "$HAWSER_LAB"/logs/* || shows "a node misread something"
holds
