#!/bin/bash
# Harm: wrong answer
# Needs: hawser-sim, beside the program
# Story: Two sites rename and save files of one name, so that it has a conflict copy. A program writes that copy, and closes a duplicate of its descriptor.
#   What it has written goes into the log while it still has the file open.
. "$(dirname "$0")/../lib.sh"

replays seed-3300004148
