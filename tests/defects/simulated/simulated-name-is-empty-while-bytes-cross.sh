#!/bin/bash
# Harm: wrong answer, for as long as the bytes are on their way
# Needs: hawser-sim, beside the program
# Story: One site deletes or renames a file while another saves it, and somebody then settles the conflict or a site is restored.
#   A third site shows nothing under that name, though its last author had a file there. None has been tried on a real fleet.
# Cause: see journal/bugs/simulated-name-is-empty-while-bytes-cross.md.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

replays a-side-is-kept-after-a-delete-and-a-new-file \
    a-side-is-kept-over-an-open-file \
    a-locked-file-is-saved-after-its-move-and-delete \
    a-side-is-renamed-during-a-takeover \
    a-restored-primary-repeats-a-move \
    a-name-is-empty-beside-two-copies \
    an-entry-waits-for-a-forgotten-file \
    a-swapped-file-is-not-shown-at-level-4
