#!/bin/bash
# Harm: a save is out of sight for a while, and its copy has the wrong name
# Needs: hawser-sim, beside the program
# Story: A program renames another site's temporary file over a document. That site saves the document again, and the program deletes it unseen.
#   The save comes back as a copy of the temporary name, and its own site shows it nowhere for a while.
. "$(dirname "$0")/../lib.sh"

replays seed-1900101722
