#!/bin/bash
# Harm: wrong answer
# Needs: one bad sector
# Story: As backup-leaves-out-missing-save-in-silence, but the rest of the save is still on the disk.
ONE_SECTOR=1 exec bash "$(dirname "$0")/backup-leaves-out-missing-save-in-silence.sh"
