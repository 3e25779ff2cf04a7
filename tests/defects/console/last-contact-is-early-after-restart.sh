#!/bin/bash
# Harm: wrong answer
# Promise: `last_contact` is when a site last answered, and is kept through a restart (operations.md).
# Needs: a restart
# Story: Two sites stay connected for a while. Both stop, and one starts again. Its last contact with the other is when their link came up.
# Cause: The time was written only when a link came or went, or every ten minutes.
. "$(dirname "$0")/../lib.sh"

office_and_vessel
settle
sleep 10
still_connected=$(date +%s)
# The time that passes is the story.
sleep 40
settle
control || must lab kill bergen-1
must lab stop skarv-1
control || must lab start bergen-1
last_contact() { on bergen-1 status --json | sed -n 's/.*"last_contact": "\(.*\)".*/\1/p' | grep .; }
must within 60 last_contact
said=$(last_contact)
[ "$(date -d "$said" +%s)" -ge "$still_connected" ] || shows "the last contact is given as $said, over 40 s early"
holds
