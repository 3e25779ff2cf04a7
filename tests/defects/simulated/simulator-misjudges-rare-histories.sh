#!/bin/bash
# Harm: perhaps none, if the simulator's checks are at fault
# Needs: hawser-sim, beside the program
# Story: Four histories with merged files, exchanges or a missed save, in which Hawser seems to do as its documents say.
. "$(dirname "$0")/../lib.sh"

replays a-merged-file-has-the-time-of-a-held-one \
    a-merged-file-is-unlinked-under-another-number \
    an-exchange-replaces-a-copy-that-was-kept \
    a-missed-save-is-of-another-file
