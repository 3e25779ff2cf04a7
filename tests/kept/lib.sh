# What the scripts in tests/defects/kept share. They start this release on data that an earlier one wrote.
# shellcheck source=../defects/lib.sh
. "$(dirname "${BASH_SOURCE[0]}")/../defects/lib.sh"
KEPT=$(realpath "$(dirname "${BASH_SOURCE[0]}")")

# unpack FORMAT ARCHIVE SITE[:NODES]...: puts each node's data on its machine, and cuts all sites off. The rest stays in $T/kept.
# The lab gives out addresses in the order of the sites, so that must be the order in which they were made.
unpack() {
    local archive=$KEPT/$1/$2.tar.zst site node
    SHOWN=$KEPT/$1/shown
    shift 2
    up --network-only < <(topology_of "$@")
    for site in "$@"; do must lab cut "${site%:*}"; done
    must mkdir "$T/kept"
    must tar -C "$T/kept" -xf "$archive"
    for node in "$T"/kept/*-[0-9]; do
        # An upgrade finds its data in place. This file would tell the node that it is a copy.
        must rm -f "$node/content/place"
        must mv "$node" "$(data "${node##*/}")"
    done
}

# open NODE...: serves those nodes, and waits until their mounts are there and they answer.
open() {
    local node
    for node in "$@"; do launch "$node"; done
    for node in "$@"; do
        within 90 mountpoint -q "$(mnt "$node")" || shows "$node does not open its data: $(tail -n 3 "$(log "$node")")"
        within 90 on "$node" retention || shows "$node does not finish starting: $(tail -n 3 "$(log "$node")")"
    done
}

# works COMMAND...: as `must`, for a step whose failure is the defect.
works() { "$@" >"$T/works.out" 2>&1 || shows "$* ($(tail -n 3 "$T/works.out"))"; }

# catch_up NODE...: waits at each for every site's saves. Some kept fleets have lost the three files in lost/, which `wait` then names.
catch_up() {
    local node
    for node in "$@"; do
        on "$node" wait --timeout 80 >"$T/waited" 2>&1 ||
            grep -qxF "error: the newest version of 3 file(s) is missing: lost/displaced, lost/edited, lost/new" "$T/waited" ||
            shows "wait at $node ($(tail -n 3 "$T/waited"))"
    done
}

# is_as NAME NODE...: each shows exactly the files in shown/NAME, and at least its history and conflicts.
# Those lists were written with RECORD=1, by the release that made the data.
is_as() {
    local expected=$SHOWN/$1 node
    shift
    for node in "$@"; do
        python3 "$KEPT/survey.py" "$HAWSER" "$(data "$node")" "$(mnt "$node")" >"$T/found" || shows "$node cannot be read through"
        [ -z "${RECORD:-}" ] || [ -e "$expected" ] || cp "$T/found" "$expected"
        must test -s "$expected"
        ! grep -vxFf "$T/found" "$expected" || shows "$node lacks the above, which ${expected##*/} has"
        ! grep -vxFf "$expected" "$T/found" | grep ^file || shows "$node shows the above, which ${expected##*/} lacks"
    done
}
