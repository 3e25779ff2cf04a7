#!/bin/bash
# Harm: a wrong answer. `restore` exits with 0 and brings back an outdated file in place of the one that was deleted.
# Promise: P32; history.md ("Of files that had one name in turn, the last comes back")
# Needs: plain use, one site
# Story: A script moves the new revision over a drawing, and a clean-up deletes the drawing just afterwards. `hawser restore` brings back
#   the old revision. The new one is not found under its earlier name either. A restore of the folder makes it a conflict copy.
#   In the control four seconds lie between the move and the delete.
# Cause: crates/tree/src/local/seal.rs logs the move and both deletes together. node/src/restore/choice.rs, `holder`, then takes the
#   replaced file for the name's last holder.
. "$(dirname "$0")/../lib.sh"

sites bergen
B=$(mnt bergen-1)
for order in "hull next" "next hull"; do
    dir=$B/${order% *}-first
    must mkdir "$dir"
    for name in $order; do must save "$dir/$name" "$name"; settle; done
    must mv "$dir/next" "$dir/hull"
    control && sleep 4
    must rm "$dir/hull"
    settle
    must on bergen-1 restore "$dir/hull"
    [ "$(cat "$dir/hull")" = next ] || shows "the replaced file is back, and not the deleted one (made in the order $order)"
done
holds
