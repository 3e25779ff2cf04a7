#!/bin/bash
# Harm: a file that the source has put away is open to all
# Needs: one bad sector
# Story: As mirror-brings-lost-file-back-in-the-open, but the rest of the save is still on the disk.
ONE_SECTOR=1 exec bash "$(dirname "$0")/mirror-brings-lost-file-back-in-the-open.sh"
