#!/bin/bash
# Story: A seed and two bundles in format 55 are still on their way when the fleet is upgraded. The seed must bring all that it did, with no link.
# shellcheck source=../../kept/lib.sh
. "$(dirname "$0")/../../kept/lib.sh"

unpack "${FORMAT:-55}" fleet bergen:3 oslo skarv havsul terna lomvi
must lab heal
open bergen-{1,2,3}

works lab exec lomvi "$HAWSER" join --data "$(data lomvi-1)" --listen 10.42.6.1:7400 --seed "$T/kept/seed" \
    --token "$(on bergen-1 invite --site lomvi)"
must lab cut lomvi
open lomvi-1
is_as ashore lomvi-1

for bundle in bundle bundle-from-skarv; do works "$HAWSER" bundle verify "$T/kept/$bundle"; done
works on lomvi-1 bundle apply "$T/kept/bundle"
holds
