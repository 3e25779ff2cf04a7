#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A vessel at sea grows from one node to four and gives up the first, while somebody saves without a pause. Then another node dies, and
#   the site shrinks to one. No save has left the vessel, so every confirmed one, and every version in the history, must be on that node.
# Cause: as newcomer-votes-before-it-has-the-bytes and replacing-a-node-loses-history, which each play one step of this.
. "$(dirname "$0")/../lib.sh"

up <<END
[[site]]
name = "bergen"
[[site]]
name = "skarv"
spares = 3
END
must lab settle
must lab cut skarv bergen
mkdir "$T/saved"

# work NODE: saves there until told to stop. Each confirmed file stays in $T/saved, and is also a version of hull.dwg.
work() {
    local number=0 file
    until [ -e "$T/stop" ]; do
        file=$1-$((number += 1))
        head -c 300K /dev/urandom >"$T/next"
        dd if="$T/next" of="$(mnt "$1")/$file" bs=1M conv=fsync status=none && mv "$T/next" "$T/saved/$file" || return
        { echo "$file"; cat "$T/saved/$file"; } | dd of="$(mnt "$1")/hull.dwg" bs=1M iflag=fullblock conv=fsync status=none || return
        sleep 0.1
    done
    rm "$T/stop"
}
rest() { touch "$T/stop"; wait "$worker" || shows "a save failed"; }
remove() { on skarv-4 node remove "10.42.2.$1:7400" || shows "skarv-$1 was not removed"; }

beside work skarv-1; worker=$!
must within 60 test -e "$T/saved/skarv-1-5"
for node in 2 3 4; do must lab start skarv-$node; done
rest
beside work skarv-4; worker=$!
remove 1; must lab wipe skarv-1
must lab wipe skarv-2; remove 2
remove 3; must lab wipe skarv-3
rest

M=$(mnt skarv-4)
for file in "$T"/saved/*; do timeout 60 cmp "$file" "$M/${file##*/}" || shows "${file##*/} was confirmed, and cannot be read"; done
versions=$(on skarv-4 history "$M/hull.dwg" --json | python3 -c 'import json, sys; print(*[it["id"] for it in json.load(sys.stdin)["versions"]])')
[ "$(wc -w <<<"$versions")" -ge 2 ] || untried "hull.dwg has no history"
for version in $versions; do
    on skarv-4 history "$M/hull.dwg" --cat "$version" >"$T/version" || shows "version $version is in the history, and cannot be read"
done
holds "$(ls "$T/saved" | wc -l) files and $(wc -w <<<"$versions") versions are on the last node"
