#!/bin/bash
# Harm: `--compare` exits 1 after a pass that has succeeded
# Story: One history of dry-run-differs-from-pass. A pass saves b/c and leaves a conflict copy, and somebody in the tree renames another file over it.
#   That delete is still a draft when `--compare` runs, which must find the proof all the same.
SEEDS=224 exec "$(dirname "$0")/dry-run-differs-from-pass.sh"
