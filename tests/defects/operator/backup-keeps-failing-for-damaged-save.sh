#!/bin/bash
# Harm: every backup of the site exits 1 until the version expires, though all else is in it
# Needs: one bad sector
# Story: As backup-fails-for-ever-after-lost-save, but the rest of the save is still on the disk.
# Cause: once a missing version is saved over, the tree forgets that its loss was reported. To a backup it is then damaged history.
ONE_SECTOR=1 exec bash "$(dirname "$0")/backup-fails-for-ever-after-lost-save.sh"
