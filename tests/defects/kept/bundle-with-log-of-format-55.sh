#!/bin/bash
# Story: A vessel has sent its saves ashore in a bundle of format 55. The office is upgraded before that arrives, and must take them all in.
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack 55 folded bergen skarv
open bergen-1
works on bergen-1 bundle apply "$KEPT/55/bundle-with-log"
is_as folded-joined bergen-1
holds
