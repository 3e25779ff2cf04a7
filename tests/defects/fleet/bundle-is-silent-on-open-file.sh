#!/bin/bash
# Harm: wrong answer
# Needs: plain use
# Story: That of bundle-leaves-out-latest-saves, with a file that has been saved and is still open for writing.
OPEN=1 exec "$(dirname "$0")/bundle-leaves-out-latest-saves.sh"
