#!/bin/bash
# Harm: a lost save
# Needs: hawser-sim, beside the program
# Story: A vessel starts cold with a new file that was saved and still open. The file is moved, the vessel is backed up, and the file is moved back and reaches the office.
#   The vessel is restored from that backup. The file is then in no tree. Breaks P1.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

replays seed-2720000448
