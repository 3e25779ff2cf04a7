#!/bin/bash
# Harm: saved work cannot be read.
# Promise: P2 (K145)
# Needs: plain use, two sites; one cut.
# Story: Two sites make a folder of one name, and set the same extended attribute of it. The folders show as one, with only one of the values.
#   In the control they set different attributes.
# Cause: `merge_xattrs` (crates/model/src/attrs.rs) shows the value that sorts last.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must lab cut skarv
must mkdir "$B/bid" "$S/bid"
must setfattr -n user.note -v office "$B/bid"
must setfattr -n "user.note${CONTROL:+2}" -v vessel "$S/bid"
must lab heal skarv
settle
values=$(getfattr --absolute-names -d "$B/bid" | sed -n 's/.*="\(.*\)"$/\1/p' | sort | xargs)
[ "$values" = "office vessel" ] || shows "bid has: $values"
holds
