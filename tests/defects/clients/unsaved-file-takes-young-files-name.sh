#!/bin/bash
# Harm: an empty file takes a name
# Promise: P6, P52
# Needs: a full disk
# Story: As in dated-name-is-replaced-by-unsaved-file, but the file that is deleted just before the rename is under 2 s old. The rename succeeds, and the name has no bytes.
# Cause: Probably that deleting a file which is still a draft vacates no name (`is_or_was_just_taken`).
[ -n "${CONTROL:-}" ] || export YOUNG=1
exec bash "$(dirname "$0")/dated-name-is-replaced-by-unsaved-file.sh"
