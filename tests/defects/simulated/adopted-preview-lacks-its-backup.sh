#!/bin/bash
# Harm: a version is only in the history
# Needs: hawser-sim, beside the program
# Story: A vessel renames a file to a backup's name and saves a new one. Only that save is previewed, and the vessel then loses its log.
#   The office adopts the save, and the backup is nowhere.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

replays seed-1099515030367
