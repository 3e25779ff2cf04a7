#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: In a fleet that ignores case, Hulls/Hull.dwg has a conflict copy. A user does `cd hulls`, or names hull.dwg, as the mount allows. `hawser conflicts`
#   says "No open conflicts" and exits with 0, and `hawser resolve` says that the file has none. Breaks P21 and P39.
# Cause: crates/node/src/conflicts/mod.rs, `conflicts` and `decide`, compare paths byte for byte, and not by the fleet's rules for names.
. "$(dirname "$0")/../lib.sh"

up < <(echo 'case_insensitive = true'; printf '[[site]]\nname = "%s"\n' bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
must mkdir "$B/Hulls"
must save "$B/Hulls/Hull.dwg" first
must lab settle
must lab cut skarv
must save "$B/Hulls/Hull.dwg" bergen
must save "$S/Hulls/Hull.dwg" skarv
must lab heal skarv
settle
dir=hulls file=hull.dwg
control && dir=Hulls file=Hull.dwg
must cat "$S/$dir/$file"
for path in "$dir" "$dir/$file"; do
    on skarv-1 conflicts "$S/$path" | grep -q '^1 open conflict' || shows "conflicts $path: $(on skarv-1 conflicts "$S/$path" 2>&1)"
done
said=$(on skarv-1 resolve "$S/$dir/$file" --keep both 2>&1) || shows "$said"
holds
