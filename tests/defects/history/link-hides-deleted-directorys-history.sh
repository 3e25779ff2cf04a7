#!/bin/bash
# Harm: wrong answer
# Needs: ordinary use
# Story: A folder is deleted, and a symbolic link to its successor gets its name. A drawing from the old folder is missed. `hawser history` and `hawser restore`
#   refuse its path, and the path that they suggest has no such drawing. Breaks P32 and history.md ("If something else has the name, their directory comes back beside it").
# Cause: crates/hawser/src/ask.rs, `find_path`, refuses every path through a present link, also where `Spot::trail` would go through the deleted directory of that name.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
must mkdir "$B/hulls" "$B/hulls-2027"
must save "$B/hulls/keel.dwg" "a day of work"
sleep 3
must rm -r "$B/hulls"
# In the control a plain file takes the name.
if control; then must save "$B/hulls" moved; else must ln -s hulls-2027 "$B/hulls"; fi
sleep 3
said=$(on bergen-1 restore "$B/hulls/keel.dwg" 2>&1)
on bergen-1 restore "$B/hulls-2027/keel.dwg"
grep -rq "a day of work" "$B" || shows "the drawing cannot be restored by its path: $said"
holds
