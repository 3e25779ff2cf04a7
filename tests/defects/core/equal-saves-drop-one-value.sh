#!/bin/bash
# Harm: saved work cannot be read.
# Promise: P2 (K145); conflicts.md, Not conflicts
# Needs: plain use, two sites; one cut.
# Story: Two sites save the same bytes into one existing file, and then set the same extended attribute of it. Only one value shows.
#   In the control only one of them saves.
# Cause: the equal saves are two branches that show as one, and `merge_xattrs` (crates/model/src/attrs.rs) shows the value that sorts last.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/plan" first
settle
must lab cut skarv
must save "$B/plan" second
control || must save "$S/plan" second
must setfattr -n user.note -v office "$B/plan"
must setfattr -n user.note -v vessel "$S/plan"
must lab heal skarv
settle
values=$(getfattr --absolute-names -d "$B"/plan* | sed -n 's/.*="\(.*\)"$/\1/p' | sort | xargs)
[ "$values" = "office vessel" ] || shows "plan has: $values"
holds
