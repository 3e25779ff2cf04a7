#!/bin/bash
# Harm: hang
# Needs: two faults
# Story: A vessel of three nodes, whose administrator has run `hawser node trust-disks on`, loses power while the crew saves. One server never starts
#   again. The other two must carry on by themselves, with every save that had returned, also after a second blackout. The third joins in when it is mended.
# Cause: crates/sitelog/src/admission.rs waited for every node, since any disk might be an old copy. journal/blackout.md has the reasons.
. "$(dirname "$0")/../lib.sh"

up <<X
[[site]]
name = "skarv"
nodes = 3
disk_mib = 512
X
on skarv-2 node trust-disks on >"$T/said" 2>&1 || shows "there is no way to make the promise: $(cat "$T/said")"
DEAD=$(lab leader skarv)
read -r ONE TWO <<<"$(printf 'skarv-%s\n' 1 2 3 | grep -vx "$DEAD" | xargs)"

: >"$T/saved"
# Small saves go with the site log, and large ones do not.
text() { yes "$1" | head -n $((${1##*-} % 2 ? 1 : 40000)); }
crew() {
    local i=0
    while i=$((i + 1)) && text "$2-$i" | dd of="$(mnt "$1")/$2-$i" conv=fsync status=none; do echo "$2-$i" >>"$T/saved"; done
}
has_saved() { [ "$(grep -c "^$1-" "$T/saved")" -ge 10 ]; }
check() {
    local name
    while read -r name; do
        timeout 60 cmp -s "$(mnt "$1")/$name" <(text "$name") || shows "$1 lacks the save of $name"
    done <"$T/saved"
}

for cut in first second; do
    # The crew stops at the first error, which the blackout brings.
    beside crew "$ONE" "$cut" 2>/dev/null
    must within 60 has_saved "$cut"
    must lab power-loss skarv
    kill "${STARTED[-1]}" 2>/dev/null
    began=$SECONDS
    launch "$ONE"
    launch "$TWO"
    for node in "$ONE" "$TWO"; do
        ON_S=5 within 90 on "$node" status || shows "$node does not serve after the $cut blackout"
    done
    echo "serving after $((SECONDS - began)) s"
    check "$ONE"
    check "$TWO"
    save "$(mnt "$TWO")/after-$cut" "still at work" || shows "no save after the $cut blackout"
    # The lab can cut the power only to nodes that it has started.
    kill "${STARTED[@]: -2}"
    wait "${STARTED[@]: -2}"
    beside lab start "$ONE"
    must lab start "$TWO"
    must wait "${STARTED[-1]}"
done

must lab start "$DEAD"
check "$DEAD"
holds "$(wc -l <"$T/saved") saves"
