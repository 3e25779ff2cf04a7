#!/bin/bash
# Harm: two files change names; nothing is lost
# Needs: hawser-sim, beside the program
# Story: A stale editor, whose own conflict copy has merged with another file, moves the original aside and opens a new file. The site crashes.
#   The copy comes back under the real name, and changes places with the original when the draft is sealed.
. "$(dirname "$0")/../lib.sh"

replays a-crash-puts-a-copy-under-the-name
