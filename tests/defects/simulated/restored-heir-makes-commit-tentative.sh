#!/bin/bash
# Harm: wrong answer
# Promise: P15 (committed is final)
# Needs: hawser-sim, beside the program
# Story: A site hears that its save is committed while the primary hands over. The heir is then restored from a backup, and the save is tentative again.
. "$(dirname "$0")/../lib.sh"

replays an-heir-is-restored-during-a-handover
