#!/bin/bash
# Harm: lost data
# Needs: an administrator's command
# Story: As rescue-skips-what-the-lost-primary-had, but the vessel's disks are served where they reach no other site, so it never hears what has happened.
. "$(dirname "$0")/../lib.sh"

sites bergen oslo skarv
settle; must lab cut oslo
must save "$(mnt skarv-1)/survey.dwg" "a week's work"
must on skarv-1 wait --site bergen --timeout 30
must lab stop skarv; must lab wipe bergen; must lab cut skarv; must lab start skarv

on skarv-1 site rescue "$T/rescued.tar" || holds "the rescue says that it cannot tell"
tar xOf "$T/rescued.tar" | grep -q "a week's work" && holds
shows "the rescue exited with 0, and left out the only copy of survey.dwg"
