#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: As in restored-site-finishes-half-a-save.sh, with a backup's name that Hawser does not know for one. Breaks P2.
BACKUP=plan.prev exec bash "$(dirname "$0")/restored-site-finishes-half-a-save.sh"
