#!/bin/bash
# Harm: a needless conflict copy
# Needs: hawser-sim, beside the program
# Story: A site that shows a preview deletes a file which another site has moved, so it stays. A later save leaves a copy that the checker does not expect.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

replays seed-1099515025430 seed-1099515021536
