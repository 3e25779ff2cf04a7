#!/bin/bash
# Harm: lost data
# Needs: one bad sector
# Story: As mirror-takes-lost-file-for-deleted, but the rest of the save is still on the disk.
ONE_SECTOR=1 exec bash "$(dirname "$0")/mirror-takes-lost-file-for-deleted.sh"
