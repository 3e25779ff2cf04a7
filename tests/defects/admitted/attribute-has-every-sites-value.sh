#!/bin/bash
# Harm: saved work is lost, or nobody is told of it.
# Promise: P2; conflicts.md, Extended attributes and streams
# Story: Three sites give a file's note three values of 60 kB, and two make one folder with a note each. All values show everywhere, and both are
#   listed as conflicts. A new value replaces only the one under the name. To remove the last copy settles a conflict, and so does `resolve`.
. "$(dirname "$0")/../lib.sh"

# values PATH: the first letter of each, in order.
values() { getfattr --absolute-names -d "$1" | sed -n 's/.*="\(.\).*/\1/p' | sort | xargs; }
copies() { getfattr --absolute-names -d "$1" | sed -n 's/^\(.*(conflict [0-9]*)\)=.*/\1/p'; }
listed() { on "$1" conflicts --json | grep -c '"attribute-attribute"'; }
all_show() {
    local node
    for node in bergen-1 oslo-1 skarv-1; do
        found="$(values "$(mnt $node)/plan"), $(values "$(mnt $node)/bid"), $(listed $node)"
        [ "$found" = "$1" ] || shows "$node has \"$found\" as the values and the number of records, and not \"$1\""
    done
}

sites bergen oslo skarv
B=$(mnt bergen-1) O=$(mnt oslo-1) S=$(mnt skarv-1)
must save "$B/plan" first
settle
must lab cut oslo; must lab cut skarv
for site in bergen oslo skarv; do
    must setfattr -n user.note -v "$(head -c 60000 /dev/zero | tr '\0' "${site::1}")" "$(mnt "$site-1")/plan"
done
must mkdir "$B/bid" "$S/bid"
must setfattr -n user.note -v b "$B/bid"; must setfattr -n user.note -v s "$S/bid"
must lab heal
settle
all_show "b o s, b s, 3"

holder=$(getfattr --absolute-names --only-values -n user.note "$O/plan" | head -c 1)
must setfattr -n user.note -v x "$O/plan" "$O/bid"
settle
all_show "$(echo b o s x | sed "s/$holder //"), b x, 2"

copies "$S/plan" | while read -r copy; do setfattr -x "$copy" "$S/plan"; done
settle
all_show "x, b x, 0"

must lab cut skarv
must setfattr -n user.note -v b "$B/plan"; must setfattr -n user.note -v s "$S/plan"
must mkdir "$B/tender" "$S/tender"
must setfattr -n user.note -v b "$B/tender"; must setfattr -n user.note -v s "$S/tender"
must lab heal
settle
all_show "b s, b x, 2"
for thing in plan tender; do must on oslo-1 resolve "$O/$thing" --dismiss; done
settle
all_show "b s, b x, 0"
[ "$(values "$B/tender")" = "b s" ] || shows "closing the record leaves: $(values "$B/tender")"
holds
