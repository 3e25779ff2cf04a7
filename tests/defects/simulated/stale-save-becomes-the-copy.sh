#!/bin/bash
# Harm: a save is under a conflict name, where it should have the real one; nothing is lost
# Needs: hawser-sim, beside the program
# Story: Three sites have forks of one file. At one, colleagues save the file and a copy of it. An editor that had loaded it before
#   then saves, and that save becomes a copy.
. "$(dirname "$0")/../lib.sh"

replays seed-2000081200
