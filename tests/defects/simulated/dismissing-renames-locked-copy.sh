#!/bin/bash
# Harm: two files change names; nothing is lost
# Needs: hawser-sim, beside the program
# Story: A conflict copy is locked, so another site's change to the original waits. Somebody dismisses the original's record, which lets
#   that change through, and the locked copy takes the name.
. "$(dirname "$0")/../lib.sh"

replays a-record-is-dismissed-beside-a-locked-copy
