#!/bin/bash
# Harm: lost data
# Needs: ordinary use
# Story: As merging-drops-attributes, with the `trusted.` and `security.` attributes in which archivers and scanners keep their marks.
#   One site's are gone everywhere, with no copy and no record.
# Cause: things merge whatever those attributes are, and only the `user.` ones of all of them are kept.
. "$(dirname "$0")/../lib.sh"

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab settle
must lab cut skarv
for site in bergen skarv; do
    things=("$(mnt $site-1)"/{pump.pdf,survey})
    must save "${things[0]}" "the maker's datasheet"; must mkdir "${things[1]}"
    for kind in trusted security; do must setfattr -n $kind.$site -v mark "${things[@]}"; done
done
must lab heal
check() {
    settle
    for thing in {"$B","$S"}/{pump.pdf,survey}; do for name in {trusted,security}.{bergen,skarv}; do
        getfattr -n $name "$thing" >/dev/null 2>&1 || shows "$1, $thing lacks $name"
    done; done
}
check "once they have merged"
must setfattr -n user.note -v later "$S"/{pump.pdf,survey}
check "after the next change"
holds
