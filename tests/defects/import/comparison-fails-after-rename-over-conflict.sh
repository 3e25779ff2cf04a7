#!/bin/bash
# Harm: `--compare` exits 1 after a pass that has succeeded
# Story: One history of dry-run-differs-from-pass. A pass saves b/c and leaves a conflict copy, and somebody in the tree renames another file over it.
#   The comparison finds no proof that the tree ever had the source's b/c.
# Cause: not traced. Either the history lacks that version, or crates/import/src/mirror/comparison.rs does not find it.
SEEDS=224 exec "$(dirname "$0")/dry-run-differs-from-pass.sh"
