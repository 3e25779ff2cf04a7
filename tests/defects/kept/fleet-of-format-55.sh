#!/bin/bash
# Story: A fleet in format 55 is upgraded while its sites are apart. One had lost power with drafts open, and two have saves that they never sent.
#   Each must show all that it did, alone and after they meet. A new site is then sent the old state, and checks it against the signed hash.
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack "${FORMAT:-55}" fleet bergen:3 oslo skarv havsul terna lomvi
members=(bergen-{1,2,3} oslo-1 skarv-1 havsul-1)
open "${members[@]}" terna-1; retired=$!
is_as ashore bergen-{1,2,3} oslo-1
for site in skarv havsul terna; do is_as "$site" "$site-1"; done

# Terna was retired, and stays away.
kill "$retired"; wait "$retired"
must lab heal
catch_up "${members[@]}"
is_as joined bergen-{1,2,3} oslo-1 skarv-1
# Havsul was once rebuilt, so it has the bytes of fewer old versions.
is_as joined-havsul havsul-1
for site in bergen oslo skarv havsul; do works on "$site-1" verify; done

works lab exec lomvi "$HAWSER" join --data "$(data lomvi-1)" --listen 10.42.6.1:7400 --token "$(on bergen-1 invite --site lomvi)"
open lomvi-1
catch_up lomvi-1
works diff -r --no-dereference -x pipe "$(mnt oslo-1)" "$(mnt lomvi-1)"

S=$(mnt skarv-1) O=$(mnt oslo-1)
works on skarv-1 restore "$S/deleted/folder"
works on skarv-1 conflicts
works on skarv-1 resolve "$S/conflicts/hull.dwg" --keep copy
works save "$S/plain/versions" fourth
catch_up oslo-1
[ "$(cat "$O"/{deleted/folder/file,conflicts/hull*,plain/versions*} | paste -sd,)" = "first file,at sea,fourth" ] ||
    shows "changes to the old files did not reach oslo as they were made"
holds
