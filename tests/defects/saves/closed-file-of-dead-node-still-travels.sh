#!/bin/bash
# Harm: a save stays at its site for as long as its node is dead
# Promise: P8, P17
# Needs: one node of three dies between a close and its release
# Story: A program closes a report, and its node is killed before it hears that this close was the last. A duplicate stands for that gap.
#   The site must show the save, and a `hawser wait` must bring it to the vessel under its name, while the node stays dead.
# shellcheck source=tests/defects/lib.sh
. "$(dirname "$0")/../lib.sh"

sites bergen:3 skarv
A=$(mnt bergen-3) B=$(mnt bergen-2)
must save "$A/report" old
settle
node=$(pgrep -f "serve --data $(data bergen-3) ") || untried "the node's process was not found"
program job
must does job "file = os.open('$A/report', os.O_WRONLY | os.O_TRUNC); os.write(file, b'new'); import time
began = time.monotonic(); os.close(os.dup(file)); os.kill($node, 9); took = time.monotonic() - began"
# On a busy machine the node may have lived to learn that the close was not the last.
does job "assert took < 1" >/dev/null || may_be_copy=1
[ "$(cat "$B/report")" = new ] || [ "${may_be_copy:-}" ] || shows "the site does not show the save"
on skarv-1 wait || shows "the wait has failed"
for at in bergen-2 skarv-1; do
    found=$(with_copies $at report)
    [ "$found" = new ] || [[ ${may_be_copy:-} && $found == "old | new" ]] || shows "at $at the report and its copies have: $found"
done
holds
