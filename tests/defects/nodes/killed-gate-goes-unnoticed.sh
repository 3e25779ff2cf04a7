#!/bin/bash
# Harm: wrong answer
# Needs: one fault
# Story: A node's second process is killed. The node goes on without it and says nothing, so from then on `sendfile` can miss saves, as in
#   paused-node-sends-old-version. The node must save what is open and stop instead, so that it is started again.
. "$(dirname "$0")/../lib.sh"

sites bergen:3
must lab stop bergen-3
launch bergen-3
must within 90 mountpoint -q "$(mnt bergen-3)"
must within 90 save "$(mnt bergen-3)/log" first
program logger
must does logger "os.write(os.open('$(mnt bergen-3)/log', os.O_WRONLY | os.O_APPEND), b'second')"
node=$(pgrep -f "^$HAWSER serve --data $(data bergen-3) ") || untried "the node's process was not found"
must kill -9 "$(pgrep -P "$node" -f "^hawser gate ")"
within 60 sh -c "! grep -q '^State:.[^Z]' /proc/$node/status" || shows "the node serves without its gate"
grep -q "hawser gate" "$(log bergen-3)" || shows "the node did not say why it stopped"
grep -q second "$(mnt bergen-1)/log" || shows "the node did not save what was open"
must lab start bergen-3
must grep -q second "$(mnt bergen-3)/log"
holds
