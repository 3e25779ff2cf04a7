#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: A vessel's save is committed at bergen, which is lost before oslo has it. Oslo takes over, and retires the vessel, which is away. When that
#   turns up it raises `retired`, and `hawser site rescue` writes an empty archive and exits with 0, though it has the only copy. It also goes on
#   calling the file "safe at the primary site". docs/operations.md: such saves are lost "unless its disks turn up".
# Cause: crates/node/src/unsent.rs: a site that is not the primary takes all its commits for safe. `Refusal::Retired` has brought it the later tenure
#   (`Row::Retired`), but neither `unsent` nor `may_give_way` looks at that.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
S=$(mnt skarv-1) O=$(mnt oslo-1)
settle; cp "$(data bergen-1)/identity" "$T/identity"
must lab cut oslo
# In the control the save never reaches bergen.
control && must lab cut skarv
must save "$S/survey.dwg" "a week's work"
control || must on skarv-1 wait --site bergen --timeout 30
must lab cut skarv; must lab wipe bergen; must lab heal oslo; must lab cut skarv
must within 40 on oslo-1 primary take-over --authority "$T/identity" --yes
must on oslo-1 site retire skarv --yes
must lab heal
knows() { on skarv-1 status | grep -q 'has been retired'; }
must within 40 knows

on skarv-1 site rescue "$T/rescued.tar" || holds "the rescue says that it cannot tell"
must on oslo-1 import - --to rescued <"$T/rescued.tar"
timeout 20 grep -rq "a week's work" "$O" && holds
shows "the rescue exited with 0 and had $(tar tf "$T/rescued.tar" | wc -l) files; the fleet lacks survey.dwg; aboard: $(on skarv-1 status "$S/survey.dwg")"
