#!/bin/bash
# Harm: every mirrored file is deleted, at every site. They survive in the history.
# Promise: docs/moving-in.md: "A pass stops if the source is another directory with none of the remembered names, as when it is not mounted". P36 (a bad import does no harm).
# Needs: an administrator's slip
# Story: What is left of mirror-of-another-disk-empties-tree, whose disks are tmpfs. Every ext4 disk has `lost+found`. So when an empty or wrong one is mounted
#   where the old server was, a pass removes everything and exits 0. In the control the disks have no such folder.
# Cause: crates/import/src/mirror/walk.rs, `walk`: one remembered name of any kind is enough, though it is an empty directory of another birth.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

init_lone_node; must start_lone_node
pass() { timeout 60 "$HAWSER" import "$T/old" --to old --mirror --data "$D"; }
must mkdir -p "$T/old/hulls" "$T/spare"
control || must mkdir -m 700 "$T/old/lost+found" "$T/spare/lost+found"
must save "$T/old/hulls/h-204" drawing
must pass
must mv "$T/old" "$T/unmounted"
must mv "$T/spare" "$T/old"
pass; status=$?
[ -e "$M/old/hulls/h-204" ] || shows "the pass exited with $status, and the tree has only: $(ls "$M/old")"
holds
