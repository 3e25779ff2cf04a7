#!/bin/bash
# Harm: a save by replacement makes a new file, and not the next version
# Needs: hawser-sim, beside the program
# Story: A document is saved by way of a backup, deleted and written again. Within 2 s another node renames an open temporary file over the backup.
. "$(dirname "$0")/../lib.sh"

replays an-open-temporary-replaces-a-backup
