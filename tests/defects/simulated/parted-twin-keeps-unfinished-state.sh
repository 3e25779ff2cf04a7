#!/bin/bash
# Harm: a state that was not final reaches other sites
# Needs: hawser-sim, beside the program
# Story: Two sites each make a directory with an equal file, and these merge. A program is writing the file when one directory is renamed.
#   Its later writes go to one file, and the other is published as it was at that moment.
. "$(dirname "$0")/../lib.sh"

replays parted-file-is-released-half-written \
    parted-file-outlasts-an-fsync
