#!/bin/bash
# Harm: wrong answer
# Promise: P9 (no site falls back), P20, and "an append goes to whichever side has the name if the other side has been rewritten" (conflicts, Appending at two sites).
# Needs: plain use
# Story: Two sites' appends to a list have once overlapped, which left the documented copy. Later Bergen corrects the list with `sed -i`, and every site shows that.
#   Then the vessel appends one line. The corrected file is now a conflict copy at every site, and the name has the vessel's old side. Nothing was concurrent.
#   A rewrite with `>`, or a delete and a new file, ends the same if it keeps the heading, or whatever it has if the list began empty.
# Cause: crates/fs/src/open/own_side.rs. extend_own_side looks for a rewrite only in the last 4 KiB before `began_at`, where this node's run began. It sees no change
#   after that offset, nor any at all if that is 0. View::own_side asks how the own side was last saved, and not the other.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
must save "$B/parts.csv" "part,count"
settle
must lab cut skarv
echo "bolt,1" >>"$B/parts.csv"
echo "nut,2" >>"$S/parts.csv"
must lab heal
settle
must grep -q bolt "$B/parts.csv"
must sed -i 's/bolt,1/bolt,100/' "$B/parts.csv"
! control || must sed -i 's/part/PART/' "$B/parts.csv"
settle
must on skarv-1 wait
echo "washer,3" >>"$S/parts.csv"
settle
grep -q bolt,100 "$B/parts.csv" || shows "an append has put the corrected file aside, and the name has: $(xargs <"$B/parts.csv")"
holds
