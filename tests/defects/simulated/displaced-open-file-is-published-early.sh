#!/bin/bash
# Harm: an open file's state reaches other sites before its release
# Needs: hawser-sim, beside the program
# Story: A file that is still open merges with another site's equal file. A save through the handle then displaces both into a copy,
#   and the state that was being held is published.
. "$(dirname "$0")/../lib.sh"

replays seed-1900096694 seed-1900105128
