#!/bin/bash
# Story: A case-insensitive fleet in format 55 has names whose folding is not simple, such as those with a sharp s. Its rows are in the store's
#   tables as well as its journal. Every name must still be listed and found after an upgrade.
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack 55 folded bergen skarv
open bergen-1 skarv-1
for site in bergen skarv; do is_as "folded-$site" "$site-1"; done
must lab heal
catch_up bergen-1 skarv-1
is_as folded-joined bergen-1 skarv-1
for node in bergen-1 skarv-1; do
    works on "$node" verify
    works grep second "$(mnt "$node")/sTRAßE.DWG"
done
holds
