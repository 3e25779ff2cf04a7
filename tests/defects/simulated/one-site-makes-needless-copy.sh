#!/bin/bash
# Harm: a needless conflict copy
# Needs: hawser-sim, beside the program
# Story: One program puts another site's file under a name, or a new file over it. A second, which had loaded that name or opened the new file
#   before, then saves there. What it replaces is kept as a copy.
. "$(dirname "$0")/../lib.sh"

replays a-handle-is-older-than-its-files-name \
    a-stale-editor-at-one-site-meets-an-exchange \
    seed-2000065452
