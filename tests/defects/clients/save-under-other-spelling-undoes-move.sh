#!/bin/bash
# Harm: a confirmed move is undone, with a record of a move that nobody made
# Promise: P39, P31 (conflicts.md, Not conflicts: the edit follows the file; a save by replacing "follows a rename made elsewhere")
# Needs: plain use, two sites, --case-insensitive
# Story: A vessel moves Bid.txt into a folder. Meanwhile the office runs `sed -i` on it, typed as bid.txt. The vessel's move is skipped,
#   since "another site had moved it first". In the control the name is typed as Bid.txt, and the edit follows the file.
# Cause: a new file that replaces a name gives its own spelling to the version's place (crates/tree/src/local), and the rules take that for a move.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(echo 'case_insensitive = true'; topology_of bergen skarv)
B=$(mnt bergen-1) S=$(mnt skarv-1)
must save "$B/Bid.txt" draft
must mkdir "$B/sent"
settle
must lab cut skarv
must mv "$S/Bid.txt" "$S/sent"
typed=bid.txt
control && typed=Bid.txt
must sed -i s/draft/final/ "$B/$typed"
must within 30 sh -c "HAWSER_DATA='$(data bergen-1)' '$HAWSER' status '$B/$typed' | grep ': committed'"
must lab heal
settle

grep -qs final "$S/sent/Bid.txt" || shows "the file is not where the vessel put it. $(on skarv-1 conflicts | head -n 2)"
holds
