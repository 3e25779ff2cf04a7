#!/bin/bash
# Harm: wrong answer
# Promise: conflicts.md, Extended attributes and streams
# Story: Two sites make the same folders, with a note each. Later, while they are apart, the vessel removes both notes of `bid`, and the office gives it
#   another attribute. The office replaces the note of `tender`, and the vessel removes that note's copy. In both the old note comes back under its name.
# Cause: a change of one attribute wrote every shown value to every face (crates/tree/src/local/xattrs.rs), and the rules took those for new values.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

note() { getfattr --absolute-names --only-values -n user.note "$1" 2>/dev/null; }
remove_copy() { setfattr -x 'user.note (conflict 84362197)' "$1" 2>/dev/null; }

sites bergen skarv
B=$(mnt bergen-1) S=$(mnt skarv-1)
must lab cut skarv
must mkdir "$B"/{bid,tender} "$S"/{bid,tender}
must setfattr -n user.note -v b "$B"/{bid,tender}; must setfattr -n user.note -v s "$S"/{bid,tender}
must lab heal; settle
must lab cut skarv
must setfattr -x user.note "$S/bid"; must remove_copy "$S/bid"
must setfattr -n user.note -v new "$B/tender"
if ! control; then must setfattr -n user.other -v x "$B/bid"; must remove_copy "$S/tender"; fi
sleep 2.5; must lab heal; settle
found="$(note "$B/bid"), $(note "$B/tender")"
[ "$found" = ", new" ] || shows "the notes of bid and tender are \"$found\", and not \", new\""
holds
