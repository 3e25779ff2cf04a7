#!/bin/bash
# Harm: a file that was just copied in is deleted, and rsync reports success
# Promise: P2, P39
# Needs: a fleet that ignores case
# Story: a folder is mirrored into the tree with `rsync -a --delete-after`. At the source, bid.txt is edited and becomes Bid.txt. The next pass renames its
#   temporary file to Bid.txt, then lists the folder, finds a bid.txt that the source lacks, and deletes it. In the control the name stays as it was.
# Cause: a fix of save-under-other-spelling-undoes-move, which was undone. The next one must pass this too.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

up < <(echo "case_insensitive = true"; topology_of bergen)
M=$(mnt bergen-1) NAME=Bid.txt
control && NAME=bid.txt
must mkdir "$T/source"
must save "$T/source/bid.txt" first
must rsync -a --delete-after "$T/source/" "$M/bids"
must rm "$T/source/bid.txt"
must save "$T/source/$NAME" second
must rsync -a --delete-after "$T/source/" "$M/bids"
[ "$(cat "$M/bids/$NAME")" = second ] || shows "rsync succeeded, and the folder has '$(ls "$M/bids")'"
holds
