#!/bin/bash
# Harm: perhaps none, if the simulator's check is at fault
# Needs: hawser-sim, beside the program
# Story: Two sites each delete a different conflict copy of a file whose name is so long that the copies' names are shortened.
#   Both copies go, and the simulator says that one should have been kept.
. "$(dirname "$0")/../lib.sh"

replays seed-1900099700
