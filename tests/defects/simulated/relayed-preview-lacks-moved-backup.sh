#!/bin/bash
# Harm: a version is only in the history
# Needs: hawser-sim, beside the program
# Story: A vessel saves a file with a backup, and moves the backup elsewhere. An office gets its log, and previews the save to a third site.
#   The vessel and the office both lose their logs. The third site adopts the save, and the backup is nowhere.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

replays a-relayed-preview-lacks-a-moved-backup
