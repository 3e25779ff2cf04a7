#!/bin/bash
# Harm: a needless copy
# Needs: hawser-sim, beside the program
# Story: A user has read a file, and others move another to its name or away from it. The next change there leaves a listed copy
#   that the simulator does not expect. None has been tried on a real fleet.
# Cause: see journal/bugs/simulated-renames-leave-unexpected-copy.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

replays two-users-of-one-site-swap-a-file \
    a-link-takes-the-first-name-of-a-deleted-file \
    an-editor-saves-a-file-that-was-renamed-over-another \
    an-editor-refills-the-name-of-a-moved-file \
    an-editor-replaces-a-file-that-was-renamed-twice \
    a-rename-refills-a-name-that-was-read \
    a-restored-site-takes-over-and-puts-a-file-back
